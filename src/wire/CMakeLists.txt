find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
shardnat_add_library(wire DEPENDS shardnat::packet ${IPSEC_MB_LIBRARY}
                     TEST_DEPENDS shardnat::packet_testing shardnat::wire_testing)
set_source_files_properties(gmac.cc PROPERTIES COMPILE_DEFINITIONS LINUX)
add_subdirectory(testing)
