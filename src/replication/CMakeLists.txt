shardnat_add_library(replication DEPENDS shardnat::base shardnat::store
                     TEST_DEPENDS shardnat::replication_testing)
if(BUILD_TESTING)
  add_subdirectory(testing)
endif()
