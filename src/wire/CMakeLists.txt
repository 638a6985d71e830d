find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
shardnat_add_library(wire DEPENDS shardnat::base ${IPSEC_MB_LIBRARY})
