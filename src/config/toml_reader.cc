#include "config/toml_reader.h"

#include <array>

#include "absl/strings/str_join.h"
#include "base/ids.h"

namespace shardnat::config {
namespace {

// Keeps sums and small multiples of configured durations far from overflow.
constexpr Duration kMaxDuration = 365 * 24h;

absl::StatusOr<std::string> ParseString(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    return MakeInvalidArgument("the value contains a NUL character");
  }
  return std::string(text);
}

// Returns "timeouts." for "timeouts.udp", and "" for a top-level key.
std::string_view GetTablePrefix(std::string_view key) { return key.substr(0, key.rfind('.') + 1); }

absl::Status MakeUnknownKeyError(const std::string& key, const std::set<std::string>& known_keys) {
  const std::string_view prefix = GetTablePrefix(key);
  std::set<std::string> sibling_keys;
  std::set<std::string> top_level_keys;
  for (const std::string& known_key : known_keys) {
    top_level_keys.insert(known_key.substr(0, known_key.find_first_of(".[")));
    if (!prefix.empty() && known_key.starts_with(prefix)) {
      sibling_keys.insert(known_key.substr(prefix.size()));
    }
  }
  return MakeError(absl::StatusCode::kNotFound, "unknown key '{}'; expected one of: {}", key,
                   absl::StrJoin(sibling_keys.empty() ? top_level_keys : sibling_keys, ", "));
}

}  // namespace

absl::StatusOr<TomlReader> TomlReader::Load(const Source& source) {
  ASSIGN_OR_RETURN(Document document, LoadDocument(source));
  return TomlReader(std::move(document), source.path.parent_path());
}

std::string TomlReader::Require(std::string key) {
  if (!HasKey(key) && first_missing_key_.empty()) first_missing_key_ = key;
  return key;
}

void TomlReader::Read(const std::string& key, std::string& output) {
  Read(key, output, ParseString);
}

void TomlReader::Read(const std::string& key, bool& output) {
  Read(key, output, [](std::string_view text) -> absl::StatusOr<bool> {
    if (text == "true" || text == "false") return text == "true";
    return MakeInvalidArgument("expected true or false, but got '{:.64}'", text);
  });
}

void TomlReader::Read(const std::string& key, Duration& output) {
  Read(key, output, [](std::string_view text) -> absl::StatusOr<Duration> {
    ASSIGN_OR_RETURN(const Duration duration, ParseDuration(text));
    if (duration <= kMaxDuration) return duration;
    return MakeInvalidArgument("{} exceeds the maximum of {}", text, FormatDuration(kMaxDuration));
  });
}

void TomlReader::Read(const std::string& key, std::filesystem::path& output) {
  Read(key, output, [this](std::string_view text) -> absl::StatusOr<std::filesystem::path> {
    ASSIGN_OR_RETURN(const std::filesystem::path path, ParseString(text));
    return path.empty() ? path : directory_ / path;
  });
}

void TomlReader::ReadArray(const std::string& key, std::vector<std::string>& output) {
  ReadArray(key, output, ParseString);
}

std::vector<std::string> TomlReader::ListTables(const std::string& key) {
  std::vector<std::string> prefixes = FindItems(key, Value::Kind::kTableArray);
  for (size_t index = 0; index < prefixes.size(); ++index) {
    prefixes[index] = fmt::format("{}[{}].", key, index);
  }
  return prefixes;
}

bool TomlReader::CheckStatus(const std::string& key, const absl::Status& status) {
  if (!status.ok()) {
    first_error_.Update(MakeInvalidArgument("{}: {}", key, std::string(status.message())));
  }
  return status.ok();
}

absl::Status TomlReader::Finish() const {
  RETURN_IF_ERROR(first_error_);
  // A misspelled key is both unknown and missing, and the former is the more useful message.
  for (const auto& [key, value] : document_) {
    if (!known_keys_.contains(key)) return MakeUnknownKeyError(key, known_keys_);
  }
  if (first_missing_key_.empty()) return absl::OkStatus();
  return MakeInvalidArgument("required key '{}' is missing", first_missing_key_);
}

std::vector<std::string> TomlReader::FindItems(const std::string& key, Value::Kind kind) {
  known_keys_.insert(key);
  const auto entry = document_.find(key);
  if (entry == document_.end()) return {};
  const Value& value = entry->second;
  const bool is_single_item = kind == Value::Kind::kArray && value.kind == Value::Kind::kScalar;
  const bool has_no_tables = kind == Value::Kind::kTableArray && value.items.empty();
  if (value.kind == kind || is_single_item || has_no_tables) return value.items;
  constexpr std::array kKindNames = {"a single value", "an array of values", "an array of tables"};
  CheckStatus(key, MakeInvalidArgument("expected {}, but got {}", kKindNames[ToNumber(kind)],
                                       kKindNames[ToNumber(value.kind)]));
  return {};
}

}  // namespace shardnat::config
