add_executable(bench_direct EXCLUDE_FROM_ALL main.cc)
target_link_libraries(bench_direct PRIVATE shardnat::server)
