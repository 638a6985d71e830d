shardnat_add_library(nat_testing DEPENDS shardnat::nat shardnat::packet_testing)
