# Every build compiles the targets, so that they keep up with the code. Only fuzz/run links them.
option(SHARDNAT_LINK_FUZZERS "Link the fuzz targets with libFuzzer, which needs clang" OFF)

file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM name)
  if(SHARDNAT_LINK_FUZZERS)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE shardnat::fastpath_testing shardnat::nat_testing
                                        shardnat::packet_testing shardnat::slice_testing
                                        shardnat::wire_testing
                                        shardnat::api shardnat::fabric shardnat::shard)
endforeach()
