pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
shardnat_add_library(load_driver DEPENDS shardnat::admin shardnat::bpf shardnat::host shardnat::io
                     shardnat::load_traffic shardnat::os PkgConfig::tomlplusplus)
shardnat_add_bpf_program(load_driver GetCaptureProgram)
