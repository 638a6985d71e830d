find_program(BPF_COMPILER clang++ REQUIRED)
find_program(BPF_OBJCOPY llvm-objcopy REQUIRED)

# shardnat_add_bpf_program(LIBRARY FUNCTION)
#
# Compiles bpf_main.cc of the current directory for BPF, and adds to shardnat::LIBRARY the function
# `Bytes shardnat::bpf::FUNCTION()`, which returns the object file.
function(shardnat_add_bpf_program library function)
  set(source "${CMAKE_CURRENT_SOURCE_DIR}/bpf_main.cc")
  set(object "${CMAKE_CURRENT_BINARY_DIR}/program.bpf.o")
  # The programs use the headers of this machine's C++ library, but link nothing.
  set(system_directories ${CMAKE_CXX_IMPLICIT_INCLUDE_DIRECTORIES})
  list(FILTER system_directories EXCLUDE REGEX "/(gcc|clang)/.*include$")
  list(TRANSFORM system_directories PREPEND "-idirafter")
  add_custom_command(
    OUTPUT "${object}"
    # libbpf cannot relocate a call to an inline function, so every call must be inlined.
    # The peephole pass of clang 14 can delete a shift that has other uses, and then crashes.
    COMMAND "${BPF_COMPILER}" -target bpf -mcpu=v3 -std=c++20 -O2 -g -Wall -Wextra -Werror
            -fno-exceptions -fno-rtti -fno-strict-aliasing -mllvm -inline-threshold=100000
            -mllvm -inline-cold-callsite-threshold=100000
            -mllvm -disable-bpf-peephole
            -D__x86_64__ -D_GNU_SOURCE -nostdlibinc ${system_directories} "-I${PROJECT_SOURCE_DIR}/src"
            "-I${PROJECT_SOURCE_DIR}"
            "-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=" -MD -MF "${object}.d" -c "${source}" -o
            "${object}"
    COMMAND "${BPF_OBJCOPY}" --strip-debug --remove-section=.linker-options "${object}"
    DEPENDS "${source}"
    DEPFILE "${object}.d")

  # Never built. It gives clang-tidy a compile command for the source.
  add_library(${library}_program OBJECT EXCLUDE_FROM_ALL "${source}")
  target_include_directories(${library}_program PRIVATE "${PROJECT_SOURCE_DIR}/src"
                                                        "${PROJECT_SOURCE_DIR}")

  set(wrapper "${CMAKE_CURRENT_BINARY_DIR}/program.cc")
  add_custom_command(
    OUTPUT "${wrapper}"
    COMMAND "${CMAKE_COMMAND}" "-DINPUT=${object}" "-DOUTPUT=${wrapper}" "-DFUNCTION=${function}" -P
            "${PROJECT_SOURCE_DIR}/cmake/embed_file.cmake"
    DEPENDS "${object}" "${PROJECT_SOURCE_DIR}/cmake/embed_file.cmake")
  target_sources(shardnat_${library} PRIVATE "${wrapper}")
endfunction()
