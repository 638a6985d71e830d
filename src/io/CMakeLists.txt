shardnat_add_library(io DEPENDS shardnat::os shardnat::packet absl::node_hash_map
                     TEST_DEPENDS shardnat::os_testing)
