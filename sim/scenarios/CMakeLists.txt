shardnat_add_library(scenarios DEPENDS shardnat::sim GTest::gtest)
