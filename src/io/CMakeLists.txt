shardnat_add_library(io DEPENDS shardnat::base absl::node_hash_map Threads::Threads)
