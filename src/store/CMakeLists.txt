shardnat_add_library(store DEPENDS shardnat::base shardnat::placement
                     TEST_DEPENDS shardnat::store_testing)
if(BUILD_TESTING)
  add_subdirectory(testing)
endif()
