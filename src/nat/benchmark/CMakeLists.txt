find_package(benchmark REQUIRED)
add_executable(nat_benchmark EXCLUDE_FROM_ALL main.cc)
target_link_libraries(nat_benchmark PRIVATE benchmark::benchmark_main shardnat::nat_testing)
