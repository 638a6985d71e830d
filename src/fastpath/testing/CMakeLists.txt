shardnat_add_library(fastpath_testing DEPENDS shardnat::fastpath shardnat::packet_testing)
