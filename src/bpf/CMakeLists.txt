pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf)
shardnat_add_library(bpf DEPENDS shardnat::os shardnat::tunnel PkgConfig::bpf)
