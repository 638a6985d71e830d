find_package(benchmark REQUIRED)
shardnat_add_benchmark(fastpath DEPENDS benchmark::benchmark_main shardnat::fastpath_kernel_testing
                       TEST_ARGUMENTS --benchmark_filter=/1/)
