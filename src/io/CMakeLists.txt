shardnat_add_library(io DEPENDS shardnat::base shardnat::packet absl::node_hash_map Threads::Threads
                     TEST_DEPENDS shardnat::os_testing)
