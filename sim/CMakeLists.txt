if(NOT BUILD_TESTING)
  return()
endif()
shardnat_add_library(sim DEPENDS shardnat::fabric shardnat::host shardnat::packet_testing
                     shardnat::shard shardnat::store_testing)
add_subdirectory(scenarios)
add_subdirectory(seeds)
add_subdirectory(scale)
