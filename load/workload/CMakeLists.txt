shardnat_add_library(load_workload DEPENDS shardnat::config TEST_DEPENDS shardnat::os_testing)
