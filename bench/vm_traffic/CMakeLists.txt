shardnat_add_library(bench_vm_traffic DEPENDS shardnat::config shardnat::io
                     nlohmann_json::nlohmann_json)
add_executable(bench_vm_traffic main.cc)
target_link_libraries(bench_vm_traffic PRIVATE shardnat::bench_vm_traffic)
