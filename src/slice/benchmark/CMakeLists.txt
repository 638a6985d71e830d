find_package(benchmark REQUIRED)
add_executable(slice_benchmark EXCLUDE_FROM_ALL main.cc)
target_link_libraries(slice_benchmark PRIVATE benchmark::benchmark_main shardnat::slice_testing)
