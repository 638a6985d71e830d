#include "cli/command.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "admin/json.h"

namespace shardnat::cli {
namespace {

constexpr const char* kDefaultStateDirectory = "/var/lib/shardnat-cluster";
constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

struct RootCommand : CLI::App {
  RootCommand(const char* const* begin, const char* const* end)
      : CLI::App("A sharded egress NAT whose connections survive the failure of a shard",
                 "shardnat") {
    const auto* separator = std::find(begin, end, std::string_view("--"));
    if (separator != end) trailing_arguments.assign(separator + 1, end);
  }

  std::vector<std::string> trailing_arguments;
};

void AddContextOptions(CLI::App& command) {
  command.add_option("--state-dir")
      ->description(fmt::format("Directory of the cluster [$SHARDNAT_STATE_DIR, or {}]",
                                kDefaultStateDirectory))
      ->type_name("DIRECTORY");
  command.add_flag("--json")->description("Print JSON");
}

// The options are accepted at every level of the command line; the innermost value wins.
Context GetContext(const CLI::App& command) {
  Context context;
  for (const CLI::App* level = &command; level != nullptr; level = level->get_parent()) {
    if (const auto* root = dynamic_cast<const RootCommand*>(level)) {
      context.trailing_arguments = root->trailing_arguments;
    }
    context.is_json |= level->count("--json") > 0;
    if (context.state_directory.empty() && level->count("--state-dir") > 0) {
      context.state_directory = level->get_option("--state-dir")->as<std::string>();
    }
  }
  if (context.state_directory.empty()) {
    const char* value = std::getenv("SHARDNAT_STATE_DIR");
    if (value != nullptr) context.state_directory = value;
  }
  context.is_state_directory_explicit = !context.state_directory.empty();
  if (!context.is_state_directory_explicit) context.state_directory = kDefaultStateDirectory;
  return context;
}

}  // namespace

void Context::PrintResult(const nlohmann::json& json, std::string_view text) const {
  if (is_json) {
    fmt::print("{}\n", admin::FormatJson(json, 2));
  } else {
    fmt::print("{}\n", text);
  }
  std::fflush(stdout);
}

CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     CommandAction action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  AddContextOptions(command);
  command.callback([&command, action = std::move(action)] {
    const absl::Status status = action(GetContext(command));
    if (status.ok()) return;
    fmt::print(stderr, "shardnat: {}\n", std::string{status.message()});
    throw CLI::RuntimeError(kFailureExitCode);
  });
  return command;
}

CLI::App& GetCommandGroup(CLI::App& root, const std::string& name, const std::string& description) {
  const auto matches = root.get_subcommands([&](CLI::App* app) { return app->get_name() == name; });
  if (!matches.empty()) return *matches.front();
  CLI::App& group = *root.add_subcommand(name, description);
  AddContextOptions(group);
  group.require_subcommand(1);
  return group;
}

void AddSetOption(CLI::App& command, std::vector<std::string>& target,
                  const std::string& description) {
  command.add_option("--set", target, description)->type_name("KEY=VALUE")->allow_extra_args(false);
}

int RunCommandLine(const std::function<void(CLI::App&)>& add_commands, int argc,
                   const char* const* argv) {
  RootCommand root(argv, argv + argc);
  AddContextOptions(root);
  root.require_subcommand(1);
  add_commands(root);
  try {
    root.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::RequiredError& error) {
    // A misspelled command also appears as a missing one, so show what is available.
    const std::vector<std::string> unknown = root.remaining(true);
    fmt::print(stderr, "shardnat: {}\n\n{}",
               unknown.empty() ? error.what() : fmt::format("unknown argument '{}'", unknown[0]),
               root.help());
    return kUsageExitCode;
  } catch (const CLI::ParseError& error) {
    return root.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  return 0;
}

}  // namespace shardnat::cli
