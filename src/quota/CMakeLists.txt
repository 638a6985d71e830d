shardnat_add_library(quota DEPENDS shardnat::base shardnat::replication
                     TEST_DEPENDS shardnat::quota_testing)
add_subdirectory(testing)
