pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
shardnat_add_library(cluster DEPENDS shardnat::api shardnat::bpf shardnat::host_kernel
                     shardnat::operations PkgConfig::tomlplusplus)
shardnat_add_bpf_program(cluster GetUnderlaySwitchPrograms)
