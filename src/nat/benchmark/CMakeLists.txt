find_package(benchmark REQUIRED)
shardnat_add_benchmark(nat DEPENDS benchmark::benchmark_main shardnat::nat_testing
                       TEST_ARGUMENTS --benchmark_min_time=0.01)
