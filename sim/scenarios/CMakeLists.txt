shardnat_add_library(scenarios DEPENDS shardnat::sim GTest::gtest TEST_PART_COUNT 8)
# The suites that also pass on the routed data path. journal/routed-simulation.md covers the others.
set(routed_suites
    AdmissionRecoveryTest.* ClosureTest.* DetachTest.* PlacementTest.* PortPoolTest.* RewindTest.*
    SessionCapTest.* SessionLifetimeTest.* StoreLossTest.* TenantSettingsTest.*
    */IcmpAndFragmentsTest.* */SessionCapChangeTest.* */StalledNodesTest.*)
list(JOIN routed_suites ":" routed_filter)
add_test(NAME routed_scenarios COMMAND scenarios_test --gtest_filter=${routed_filter})
set_tests_properties(routed_scenarios PROPERTIES ENVIRONMENT SHARDNAT_SIM_ROUTED=1)
