shardnat_add_library(fastpath DEPENDS shardnat::nat shardnat::tunnel
                     TEST_DEPENDS shardnat::fastpath_testing)
add_subdirectory(testing)
add_subdirectory(kernel)
