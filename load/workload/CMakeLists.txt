shardnat_add_library(load_workload DEPENDS shardnat::base shardnat::config)
