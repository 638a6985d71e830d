pkg_check_modules(xdp REQUIRED IMPORTED_TARGET libxdp)
shardnat_add_library(bench_switch DEPENDS shardnat::bpf PkgConfig::xdp)
shardnat_add_bpf_program(bench_switch GetSwitchProgram)
