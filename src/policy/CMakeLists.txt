shardnat_add_library(policy DEPENDS shardnat::packet shardnat::store
                     TEST_DEPENDS shardnat::store_testing)
