find_package(Boost 1.74 CONFIG REQUIRED GLOBAL)
shardnat_add_library(usage DEPENDS shardnat::admin shardnat::os shardnat::store shardnat::wire
                     Boost::headers TEST_DEPENDS shardnat::os_testing)
if(BUILD_TESTING)
  add_subdirectory(benchmark)
endif()
