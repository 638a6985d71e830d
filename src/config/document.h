#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "config/source.h"

namespace shardnat::config {

// A value as text, because the type of an override is known only to the code that reads it.
struct Value {
  enum class Kind : uint8_t { kScalar, kArray, kTableArray };

  Kind kind = Kind::kScalar;
  std::vector<std::string> items;  // One for a scalar; one empty string for each table.
};

// Values by their full key, such as "timeouts.udp" or "routers[0].id".
using Document = std::map<std::string, Value>;

// Parses the file and applies the overrides. The value of an override is TOML if it starts with a
// quote or a bracket, and otherwise literal text.
absl::StatusOr<Document> LoadDocument(const Source& source);

// Fails if LoadDocument() would refuse a line of `text`. The error starts with `origin`.
absl::Status CheckLineLengths(const std::string& text, const std::string& origin);

}  // namespace shardnat::config
