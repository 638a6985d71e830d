shardnat_add_library(replication_testing DEPENDS shardnat::replication shardnat::store_testing
                     GTest::gtest)
