shardnat_add_library(replication_testing DEPENDS shardnat::replication GTest::gtest)
