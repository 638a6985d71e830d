if(NOT BUILD_TESTING)
  return()
endif()
shardnat_add_library(sim DEPENDS shardnat::fabric shardnat::host shardnat::packet_testing
                     shardnat::router shardnat::shard shardnat::store_testing shardnat::upstream)
add_subdirectory(scenarios)
add_subdirectory(seeds)
add_subdirectory(scale)
