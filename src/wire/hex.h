#pragma once

// Constant-time hexadecimal coding, for keys and signatures.

#include <sodium.h>

#include <string>
#include <string_view>

#include "base/bytes.h"

namespace shardnat::wire {

inline std::string FormatHex(Bytes bytes) {
  std::string text(bytes.size() * 2, '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

// Returns whether `text` has exactly the digits that fill `bytes`.
inline bool ParseHex(std::string_view text, MutableBytes bytes) {
  return text.size() == bytes.size() * 2 &&
         sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr,
                        nullptr) == 0;
}

}  // namespace shardnat::wire
