shardnat_add_library(fastpath_kernel_testing DEPENDS shardnat::fastpath_kernel
                     shardnat::fastpath_testing)
