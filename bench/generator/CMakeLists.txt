shardnat_add_library(bench DEPENDS shardnat::config shardnat::host shardnat::io
                     shardnat::bench_switch nlohmann_json::nlohmann_json)
add_executable(bench_generator main.cc)
target_link_libraries(bench_generator PRIVATE shardnat::bench)
