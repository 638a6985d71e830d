pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp libbpf)
shardnat_add_library(xdp DEPENDS shardnat::io shardnat::packet PkgConfig::xdp)
