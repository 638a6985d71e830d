shardnat_add_library(wire_testing DEPENDS shardnat::wire)
