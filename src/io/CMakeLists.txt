pkg_check_modules(mnl REQUIRED IMPORTED_TARGET libmnl)
shardnat_add_library(io DEPENDS shardnat::os shardnat::packet absl::node_hash_map PkgConfig::mnl
                     TEST_DEPENDS shardnat::os_testing shardnat::packet_testing)
