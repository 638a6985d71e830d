#pragma once

// The description of an operation's values. It both checks requests and appears in the OpenAPI
// file.

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace shardnat::api {

// The last two occur only in responses.
enum class Type : uint8_t { kString, kInteger, kNumber, kBoolean, kStrings, kCounters, kObjects };

enum class Presence : uint8_t {
  kRequired,
  kOptional,  // It may be absent. In a body it may also be null, which means the same.
};

struct Schema;

struct Field {
  std::string name;
  Type type = Type::kString;
  std::string description;
  Presence presence = Presence::kRequired;
  uint64_t minimum = 0;  // Of a number.
  uint64_t maximum = UINT64_MAX;
  const Schema* items = nullptr;  // For Type::kObjects.
  bool is_secret = false;         // The audit log omits it.
};

struct Schema {
  std::string name;
  std::vector<Field> fields;
};

// Converts the text of a path or query parameter. The result is not yet checked.
nlohmann::json ParseParameter(const Field& field, const std::string& text);

// Fails with kInvalidArgument, which names the field, unless `object` has each required field and
// no other than `fields`, with their types and ranges. Erases the fields that are null.
absl::Status CheckFields(const std::vector<Field>& fields, nlohmann::json& object);

}  // namespace shardnat::api
