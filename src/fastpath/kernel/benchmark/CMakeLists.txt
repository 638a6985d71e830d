find_package(benchmark REQUIRED)
add_executable(fastpath_benchmark EXCLUDE_FROM_ALL main.cc)
target_link_libraries(fastpath_benchmark PRIVATE benchmark::benchmark_main
                                                 shardnat::fastpath_kernel_testing)
