#pragma once

#include <filesystem>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/address.h"
#include "base/number.h"
#include "base/status.h"
#include "base/time.h"
#include "config/document.h"

namespace shardnat::config {

// Returns a parser, for TomlReader, of numbers from `minimum` to `maximum`.
template <typename Number>
auto MakeNumberParser(Number minimum = std::numeric_limits<Number>::lowest(),
                      Number maximum = std::numeric_limits<Number>::max()) {
  return [minimum, maximum](std::string_view text) -> absl::StatusOr<Number> {
    const std::optional<Number> number = ParseNumber<Number>(text);
    if (number && *number >= minimum && *number <= maximum) return *number;
    return MakeInvalidArgument("expected {} from {} to {}, but got '{:.64}'",
                               std::is_integral_v<Number> ? "an integer" : "a number", minimum,
                               maximum, text);
  };
}

// Reads typed values by their full key. A read of an absent key leaves its output unchanged, so
// the output holds the default. Errors are collected: check Finish() before using any value.
//
// A parser is a function from std::string_view to absl::StatusOr of the value.
class TomlReader {
 public:
  static absl::StatusOr<TomlReader> Load(const Source& source);

  bool HasKey(const std::string& key) const { return document_.contains(key); }
  // Records an error if `key` is absent. Returns `key`, as in Read(Require("id"), id).
  std::string Require(std::string key);

  void Read(const std::string& key, std::string& output);
  void Read(const std::string& key, bool& output);
  void Read(const std::string& key, Duration& output);
  // A relative path is relative to the directory of the file.
  void Read(const std::string& key, std::filesystem::path& output);
  template <typename Number, typename = std::enable_if_t<std::is_arithmetic_v<Number>>>
  void Read(const std::string& key, Number& output) {
    Read(key, output, MakeNumberParser<Number>());
  }

  template <typename Output, typename Parser>
  void Read(const std::string& key, Output& output, const Parser& parse) {
    for (const std::string& text : FindItems(key, Value::Kind::kScalar)) {
      auto value = parse(text);
      if (CheckStatus(key, value.status())) output = *std::move(value);
    }
  }

  // A scalar counts as an array of one item.
  void ReadArray(const std::string& key, std::vector<std::string>& output);
  template <typename Item, typename Parser>
  void ReadArray(const std::string& key, std::vector<Item>& output, const Parser& parse) {
    if (HasKey(key)) output.clear();
    for (const std::string& text : FindItems(key, Value::Kind::kArray)) {
      auto value = parse(text);
      if (CheckStatus(key, value.status())) output.push_back(*std::move(value));
    }
  }

  // Returns the key prefix of each table of the array `key`, such as "routers[0].".
  std::vector<std::string> ListTables(const std::string& key);

  // Records `status` as an error of `key` unless it is OK. Returns whether it is OK.
  bool CheckStatus(const std::string& key, const absl::Status& status);

  // Returns the first recorded error as kInvalidArgument, or kNotFound if a key was never read.
  absl::Status Finish() const;

  const Document& GetDocument() const { return document_; }

 private:
  TomlReader(Document document, std::filesystem::path directory)
      : document_(std::move(document)), directory_(std::move(directory)) {}

  // Returns nothing if `key` is absent or has another kind.
  std::vector<std::string> FindItems(const std::string& key, Value::Kind kind);

  Document document_;
  std::filesystem::path directory_;
  std::set<std::string> known_keys_;
  absl::Status first_error_;
  std::string first_missing_key_;
};

}  // namespace shardnat::config
