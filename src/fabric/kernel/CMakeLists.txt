shardnat_add_library(fabric_kernel DEPENDS shardnat::bpf shardnat::fabric
                     TEST_DEPENDS shardnat::os_testing shardnat::packet_testing)
shardnat_add_bpf_program(fabric_kernel GetRouterProgram)
