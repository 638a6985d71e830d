#include "api/schema.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/number.h"
#include "base/status.h"

namespace shardnat::api {
namespace {

using nlohmann::json;

constexpr size_t kMaxStringSize = 1024;

absl::Status CheckValue(const Field& field, const json& value) {
  const auto is_in_range = [&](auto number) {
    using Number = decltype(number);
    return number >= static_cast<Number>(field.minimum) &&
           number <= static_cast<Number>(field.maximum);
  };
  switch (field.type) {
    case Type::kString:
      if (value.is_string()) {
        const auto& text = value.get_ref<const std::string&>();
        if (text.size() <= kMaxStringSize && text.find('\0') == std::string::npos)
          return absl::OkStatus();
      }
      return MakeInvalidArgument("{} must be a string of at most {} bytes without NUL", field.name,
                                 kMaxStringSize);
    case Type::kStrings:
      if (!value.is_array())
        return MakeInvalidArgument("{} must be an array of strings", field.name);
      for (const json& item : value) {
        RETURN_IF_ERROR(CheckValue({"each item of " + field.name, Type::kString}, item));
      }
      return absl::OkStatus();
    case Type::kInteger:
      if (value.is_number_unsigned() && is_in_range(value.get<uint64_t>())) return absl::OkStatus();
      return MakeInvalidArgument("{} must be an integer from {} to {}", field.name, field.minimum,
                                 field.maximum);
    case Type::kNumber:
      if (value.is_number() && is_in_range(value.get<double>())) return absl::OkStatus();
      return MakeInvalidArgument("{} must be a number from {} to {}", field.name, field.minimum,
                                 field.maximum);
    case Type::kBoolean:
      if (value.is_boolean()) return absl::OkStatus();
      return MakeInvalidArgument("{} must be true or false", field.name);
    default:
      return MakeError(absl::StatusCode::kInternal, "{} has the type of a response", field.name);
  }
}

}  // namespace

json ParseParameter(const Field& field, const std::string& text) {
  if (field.type == Type::kBoolean && (text == "true" || text == "false")) return text == "true";
  // Some clients write a Boolean as a digit.
  if (field.type == Type::kBoolean && (text == "1" || text == "0")) return text == "1";
  const std::optional<uint64_t> number = ParseNumber<uint64_t>(text);
  return field.type != Type::kString && number ? json(*number) : json(text);
}

absl::Status CheckFields(const std::vector<Field>& fields, json& object) {
  if (!object.is_object()) return absl::InvalidArgumentError("the body must be a JSON object");
  for (const auto& entry : object.items()) {
    if (std::ranges::count(fields, entry.key(), &Field::name) > 0) continue;
    std::vector<std::string_view> names;
    names.reserve(fields.size());
    for (const Field& field : fields) names.push_back(field.name);
    return MakeInvalidArgument("unknown field '{:.64}'; expected one of [{}]", entry.key(),
                               fmt::join(names, ", "));
  }
  for (const Field& field : fields) {
    if (const auto value = object.find(field.name); value != object.end() && !value->is_null()) {
      RETURN_IF_ERROR(CheckValue(field, *value));
    } else if (field.presence == Presence::kRequired) {
      return MakeInvalidArgument("{} is required", field.name);
    } else {
      object.erase(field.name);
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::api
