shardnat_add_library(fastpath_kernel DEPENDS shardnat::bpf shardnat::fastpath
                     TEST_DEPENDS shardnat::fastpath_kernel_testing shardnat::os_testing)
shardnat_add_bpf_program(fastpath_kernel GetShardProgram)
add_subdirectory(testing)
add_subdirectory(benchmark)
