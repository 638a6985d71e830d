pkg_check_modules(mnl REQUIRED IMPORTED_TARGET libmnl)
pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp)
shardnat_add_library(io DEPENDS shardnat::os shardnat::packet absl::node_hash_map PkgConfig::mnl
                                PkgConfig::xdp
                     TEST_DEPENDS shardnat::os_testing shardnat::packet_testing)
