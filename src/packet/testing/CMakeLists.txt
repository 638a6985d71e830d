shardnat_add_library(packet_testing DEPENDS shardnat::packet)
