shardnat_add_benchmark(flowlog DEPENDS shardnat::flowlog TEST_ARGUMENTS log 25000)
