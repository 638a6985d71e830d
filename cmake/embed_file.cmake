# Writes OUTPUT, a source file with the function FUNCTION, which returns the bytes of INPUT.
file(STRINGS "${INPUT}" sections REGEX "^\\.(rel\\.)?rodata")
if(sections)
  message(FATAL_ERROR "${INPUT} has constant data, whose copy clang 14 miscompiles for BPF")
endif()
file(READ "${INPUT}" digits HEX)
string(REGEX REPLACE "(..)" "0x\\1," bytes "${digits}")
file(WRITE "${OUTPUT}" "#include \"base/bytes.h\"
namespace shardnat::bpf {
Bytes ${FUNCTION}() {
  alignas(8) static constexpr uint8_t kBytes[] = {${bytes}};
  return kBytes;
}
}
")
