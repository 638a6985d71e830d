shardnat_add_library(bench_switch DEPENDS shardnat::bpf)
shardnat_add_bpf_program(bench_switch GetSwitchProgram)
add_executable(bench_switch main.cc)
target_link_libraries(bench_switch PRIVATE shardnat::bench_switch)
