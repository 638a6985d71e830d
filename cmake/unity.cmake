# shardnat_add_unity_sources(TARGET SOURCES source... DEPENDS target...)
#
# Compiles the .cc files into TARGET in batches, so that their common headers are parsed once per
# batch. Names with internal linkage must therefore be unique within a directory.
#
# CMake's UNITY_BUILD is not used: it regroups the files when one is added, and includes them by
# absolute path, which keeps ccache from sharing objects between checkouts.
function(shardnat_add_unity_sources target)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;DEPENDS")
  if(NOT arg_SOURCES)
    return()
  endif()

  # A file's batch is the hash of its name modulo a power of two, so a growing directory only splits
  # its batches.
  set(max_mean_batch_size 12)
  list(LENGTH arg_SOURCES source_count)
  set(batch_count 1)
  set(capacity ${max_mean_batch_size})
  while(source_count GREATER capacity)
    math(EXPR batch_count "${batch_count} * 2")
    math(EXPR capacity "${capacity} * 2")
  endwhile()

  foreach(source IN LISTS arg_SOURCES)
    file(RELATIVE_PATH path "${PROJECT_SOURCE_DIR}" "${source}")
    string(MD5 hash "${path}")
    string(SUBSTRING "${hash}" 0 4 hash)
    math(EXPR index "0x${hash} % ${batch_count}")
    string(APPEND batch_${index} "#include \"${path}\"\n")
  endforeach()
  foreach(index RANGE ${batch_count})
    if(DEFINED batch_${index})
      set(batch_file "${CMAKE_CURRENT_BINARY_DIR}/${target}_batch_${index}.cc")
      file(CONFIGURE OUTPUT "${batch_file}" CONTENT "${batch_${index}}")
      target_sources(${target} PRIVATE "${batch_file}")
    endif()
  endforeach()
  shardnat_export_compile_commands(${ARGV})
endfunction()

# shardnat_export_compile_commands(TARGET SOURCES source... DEPENDS target...)
#
# Gives clang-tidy a compile command for each source by itself instead of those of TARGET, so that
# it also finds missing includes. They belong to a target that is never built.
function(shardnat_export_compile_commands target)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;DEPENDS")
  set_target_properties(${target} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  add_library(${target}_sources OBJECT EXCLUDE_FROM_ALL ${arg_SOURCES})
  target_link_libraries(${target}_sources PRIVATE ${arg_DEPENDS})
  target_compile_definitions(${target}_sources
                             PRIVATE "$<TARGET_PROPERTY:${target},COMPILE_DEFINITIONS>")
endfunction()
