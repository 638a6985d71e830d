shardnat_add_benchmark(usage DEPENDS shardnat::usage TEST_ARGUMENTS usage 2)
