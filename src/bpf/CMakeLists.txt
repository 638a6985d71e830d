pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf)
shardnat_add_library(bpf DEPENDS shardnat::io shardnat::os shardnat::tunnel PkgConfig::bpf
                     TEST_DEPENDS shardnat::os_testing)
shardnat_add_bpf_program(bpf GetRedirectPrograms)
