add_executable(bench_spinner main.cc)
target_link_libraries(bench_spinner PRIVATE shardnat::os)
