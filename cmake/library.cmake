# Builds every NAME_test.
add_custom_target(unit_tests)

# shardnat_add_library(NAME [DEPENDS target...] [TEST_DEPENDS target...] [TEST_PART_COUNT count]
#                      [TEST_HEADER header])
#
# Defines the library shardnat::NAME from the .cc and .proto files of the current directory, and the
# test NAME_test from its *_test.cc files. Files named *main.cc are left to the caller. CTest
# runs the test's cases in TEST_PART_COUNT processes, by default one. With TEST_HEADER, the
# test files are compiled one by one with that header precompiled, instead of in unity batches.
function(shardnat_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "TEST_PART_COUNT;TEST_HEADER" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB headers CONFIGURE_DEPENDS *.h)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cc$")

  set(generated_directory "${PROJECT_BINARY_DIR}/generated")
  file(MAKE_DIRECTORY "${generated_directory}")
  foreach(schema IN LISTS schemas)
    file(RELATIVE_PATH stem "${PROJECT_SOURCE_DIR}/src" "${schema}")
    cmake_path(REMOVE_EXTENSION stem)
    set(outputs "${generated_directory}/${stem}.pb.cc" "${generated_directory}/${stem}.pb.h")
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc "--cpp_out=${generated_directory}" "-I${PROJECT_SOURCE_DIR}/src"
              "${schema}"
      DEPENDS "${schema}")
    list(APPEND generated_sources ${outputs})
  endforeach()

  add_library(shardnat_${name} STATIC ${headers} ${generated_sources})
  shardnat_add_unity_sources(shardnat_${name} SOURCES ${sources} DEPENDS shardnat_${name})
  add_library(shardnat::${name} ALIAS shardnat_${name})
  set_target_properties(shardnat_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(shardnat_${name} PUBLIC "${PROJECT_SOURCE_DIR}/src"
                                                     "${PROJECT_SOURCE_DIR}")
  target_include_directories(shardnat_${name} SYSTEM PUBLIC "${generated_directory}")
  target_link_libraries(shardnat_${name} PUBLIC ${arg_DEPENDS})
  if(schemas)
    target_link_libraries(shardnat_${name} PUBLIC protobuf::libprotobuf)
  endif()

  if(BUILD_TESTING AND test_sources)
    set(test_depends shardnat_${name} ${arg_TEST_DEPENDS} GTest::gmock GTest::gtest_main)
    add_executable(${name}_test)
    if(arg_TEST_HEADER)
      target_sources(${name}_test PRIVATE ${test_sources})
      target_precompile_headers(${name}_test PRIVATE "<${arg_TEST_HEADER}>")
      # Otherwise clang refuses a precompiled header that ccache has kept from another checkout.
      target_compile_options(
        ${name}_test PRIVATE "$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")
      shardnat_export_compile_commands(${name}_test SOURCES ${test_sources} DEPENDS ${test_depends})
    else()
      shardnat_add_unity_sources(${name}_test SOURCES ${test_sources} DEPENDS ${test_depends})
    endif()
    target_link_libraries(${name}_test PRIVATE ${test_depends})
    if(NOT arg_TEST_PART_COUNT)
      set(arg_TEST_PART_COUNT 1)
    endif()
    math(EXPR last_index "${arg_TEST_PART_COUNT} - 1")
    foreach(index RANGE ${last_index})
      add_test(NAME ${name}_test.${index} COMMAND ${name}_test
               WORKING_DIRECTORY "${PROJECT_SOURCE_DIR}")
      set_tests_properties(
        ${name}_test.${index} PROPERTIES LABELS unit TIMEOUT 900
        ENVIRONMENT "GTEST_TOTAL_SHARDS=${arg_TEST_PART_COUNT};GTEST_SHARD_INDEX=${index}")
    endforeach()
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

# shardnat_add_benchmark(NAME DEPENDS target... TEST_ARGUMENTS argument...)
#
# Defines NAME_benchmark from main.cc of the current directory, and a test that runs it briefly with
# TEST_ARGUMENTS, so that it keeps up with the code.
function(shardnat_add_benchmark name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "DEPENDS;TEST_ARGUMENTS")
  if(BUILD_TESTING)
    add_executable(${name}_benchmark main.cc)
    target_link_libraries(${name}_benchmark PRIVATE ${arg_DEPENDS})
    add_test(NAME ${name}_benchmark COMMAND ${name}_benchmark ${arg_TEST_ARGUMENTS})
  endif()
endfunction()
