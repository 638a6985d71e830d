find_package(benchmark REQUIRED)
shardnat_add_benchmark(shard DEPENDS benchmark::benchmark_main shardnat::shard shardnat::flowlog shardnat::packet_testing
                                     shardnat::store_testing
                       TEST_ARGUMENTS --benchmark_filter=/5000/1/)
