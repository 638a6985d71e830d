#include "config/document.h"

#include <toml++/toml.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "os/file.h"
#include "os/large_stack.h"

namespace shardnat::config {
namespace {

constexpr size_t kMaxLineBytes = 8192;
constexpr size_t kMaxKeyBytes = 128;

// toml++ limits the nesting of brackets, but not that of dotted keys, and builds and destroys a
// table recursively. So `visit` gets the table on a stack with room for one level for each dot.
absl::Status VisitToml(const std::string& text, const std::string& origin,
                       const std::function<absl::Status(const toml::table&)>& visit) {
  constexpr size_t kBaseStackBytes = 8 << 20;
  constexpr size_t kStackBytesPerLevel = 1024;
  RETURN_IF_ERROR(CheckLineLengths(text, origin));
  const size_t stack_bytes = kBaseStackBytes + kStackBytesPerLevel * std::ranges::count(text, '.');
  return os::RunWithStackSize(stack_bytes, [&] {
    try {
      return visit(toml::parse(text));
    } catch (const toml::parse_error& error) {
      return MakeInvalidArgument("{}: line {}: {}", origin, error.source().begin.line,
                                 error.description());
    }
  });
}

absl::StatusOr<std::string> FormatScalar(const std::string& key, const toml::node& node) {
  if (node.is_string()) return node.ref<std::string>();
  if (node.is_integer()) return fmt::format("{}", node.ref<int64_t>());
  if (node.is_floating_point()) return fmt::format("{}", node.ref<double>());
  if (node.is_boolean()) return fmt::format("{}", node.ref<bool>());
  return MakeInvalidArgument("{}: expected a string, a number or a boolean", key);
}

absl::Status AddNode(const std::string& key, const toml::node& node, Document& document) {
  if (key.size() > kMaxKeyBytes) return MakeInvalidArgument("unknown key '{:.64}...'", key);
  if (const toml::table* table = node.as_table()) {
    const std::string prefix = key.empty() ? "" : key + ".";
    for (const auto& [name, child] : *table) {
      if (name.empty()) return MakeInvalidArgument("unknown key '{}\"\"'", prefix);
      RETURN_IF_ERROR(AddNode(prefix + std::string(name.str()), child, document));
    }
    return absl::OkStatus();
  }
  Value value;
  if (node.is_array_of_tables()) {
    value.kind = Value::Kind::kTableArray;
    for (const toml::node& table : *node.as_array()) {
      RETURN_IF_ERROR(AddNode(fmt::format("{}[{}]", key, value.items.size()), table, document));
      value.items.emplace_back();
    }
  } else if (node.is_array()) {
    value.kind = Value::Kind::kArray;
    for (const toml::node& item : *node.as_array()) {
      ASSIGN_OR_RETURN(value.items.emplace_back(), FormatScalar(key, item));
    }
  } else {
    ASSIGN_OR_RETURN(value.items.emplace_back(), FormatScalar(key, node));
  }
  document[key] = std::move(value);
  return absl::OkStatus();
}

absl::Status ApplyOverride(const std::string& assignment, Document& document) {
  const size_t separator = assignment.find('=');
  const std::string key(absl::StripAsciiWhitespace(assignment.substr(0, separator)));
  if (separator == std::string::npos || key.empty()) {
    return MakeInvalidArgument("--set expects KEY=VALUE, but got '{:.64}'", assignment);
  }
  const std::string text(absl::StripAsciiWhitespace(assignment.substr(separator + 1)));
  std::erase_if(document, [&](const auto& entry) { return entry.first.starts_with(key + "["); });
  if (text.find_first_of("\"'[") != 0)
    return AddNode(key, toml::value<std::string>(text), document);
  return VisitToml("value = " + text, "--set " + key, [&](const toml::table& table) {
    if (table.size() != 1) return MakeInvalidArgument("--set {}: expected one value", key);
    return AddNode(key, table.at("value"), document);
  });
}

}  // namespace

absl::Status CheckLineLengths(const std::string& text, const std::string& origin) {
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (line.size() > kMaxLineBytes) {
      return MakeInvalidArgument("{}: a line is longer than {} bytes", origin, kMaxLineBytes);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Document> LoadDocument(const Source& source) {
  Document document;
  if (!source.path.empty()) {
    ASSIGN_OR_RETURN(const std::string text, os::ReadFile(source.path, source.max_byte_count));
    const auto add_table = [&](const toml::table& table) { return AddNode("", table, document); };
    RETURN_IF_ERROR(VisitToml(text, source.path.string(), add_table));
  }
  for (const std::string& assignment : source.overrides) {
    RETURN_IF_ERROR(ApplyOverride(assignment, document));
  }
  return document;
}

}  // namespace shardnat::config
