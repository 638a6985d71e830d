shardnat_add_library(upstream DEPENDS shardnat::wire TEST_DEPENDS shardnat::router_testing)
