find_package(benchmark REQUIRED)
shardnat_add_benchmark(slice DEPENDS benchmark::benchmark_main shardnat::slice_testing
                       TEST_ARGUMENTS --benchmark_min_time=0.01)
