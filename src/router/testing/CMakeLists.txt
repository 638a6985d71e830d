shardnat_add_library(router_testing DEPENDS shardnat::host shardnat::packet_testing shardnat::router
                     shardnat::upstream shardnat::wire_testing)
