shardnat_add_library(scenarios DEPENDS shardnat::sim GTest::gtest TEST_PART_COUNT 24
                     TEST_HEADER sim/scenarios/scenario.h)
