find_package(benchmark REQUIRED)
add_executable(flowlog_benchmark EXCLUDE_FROM_ALL main.cc)
target_link_libraries(flowlog_benchmark PRIVATE benchmark::benchmark_main shardnat::flowlog
                                                shardnat::os_testing)
