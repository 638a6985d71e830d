#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace shardnat::cli {

// The options that every command accepts.
struct Context {
  std::filesystem::path state_directory;     // --state-dir, SHARDNAT_STATE_DIR or the default.
  bool is_state_directory_explicit = false;  // False if it is the default.
  bool is_json = false;                      // --json
  // Those after "--", verbatim. CLI11 would split an argument such as "[a,b]".
  std::vector<std::string> trailing_arguments;

  // Prints `json` with --json, and otherwise `text`, each followed by a newline.
  void PrintResult(const nlohmann::json& json, std::string_view text) const;
};

// An error is printed to standard error and gives exit code 1.
using CommandAction = std::function<absl::Status(const Context&)>;

// Adds a command that runs `action` after the whole command line has been parsed. Keep the targets
// of its options in a shared_ptr that `action` captures.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     CommandAction action);

// Returns the group of commands `name`, such as "session", and creates it on first use.
CLI::App& GetCommandGroup(CLI::App& root, const std::string& name, const std::string& description);

// Adds an option or a positional argument that `parse`, such as ParseDuration, converts to
// `target`.
template <typename Target, typename Value>
CLI::Option* AddParsedOption(CLI::App& command, const std::string& name, Target& target,
                             absl::StatusOr<Value> (*parse)(std::string_view),
                             const std::string& description) {
  return command.add_option_function<std::string>(
      name,
      [name, &target, parse](const std::string& text) {
        absl::StatusOr<Value> value = parse(text);
        if (!value.ok()) throw CLI::ValidationError(name, std::string{value.status().message()});
        target = *std::move(value);
      },
      description);
}

// Adds the repeatable option --set KEY=VALUE.
void AddSetOption(CLI::App& command, std::vector<std::string>& target,
                  const std::string& description);

// Parses the command line, runs the chosen command and returns the exit code: 0, 1 if the command
// failed, or 2 for a usage error.
int RunCommandLine(const std::function<void(CLI::App&)>& add_commands, int argc,
                   const char* const* argv);

}  // namespace shardnat::cli
