pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp libbpf)
shardnat_add_library(xdp DEPENDS shardnat::io shardnat::os shardnat::packet PkgConfig::xdp
                     TEST_DEPENDS shardnat::os_testing)
