shardnat_add_library(host_kernel DEPENDS shardnat::bpf shardnat::host
                     TEST_DEPENDS shardnat::os_testing shardnat::packet_testing)
shardnat_add_bpf_program(host_kernel GetHostPrograms)
