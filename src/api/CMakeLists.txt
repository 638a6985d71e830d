shardnat_add_library(api DEPENDS shardnat::io shardnat::metrics shardnat::operations)
