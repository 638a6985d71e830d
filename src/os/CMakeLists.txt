shardnat_add_library(os DEPENDS shardnat::base Threads::Threads TEST_DEPENDS shardnat::os_testing)
if(BUILD_TESTING)
  add_subdirectory(testing)
endif()
