shardnat_add_library(fabric DEPENDS shardnat::fastpath shardnat::nat shardnat::tunnel
                     TEST_DEPENDS shardnat::fastpath_testing shardnat::wire_testing)
add_subdirectory(kernel)
