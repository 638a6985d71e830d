// Creates and rotates keys. No command prints a secret.

#include "base/status.h"
#include "cli/commands/commands.h"
#include "operations/key_files.h"

namespace shardnat::cli {
namespace {

using FileAction = std::function<absl::Status(const std::filesystem::path&)>;

CLI::App& AddFileCommand(CLI::App& group, const std::string& name, const std::string& description,
                         const FileAction& action) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = AddCommand(group, name, description, [path, action](const Context& context) {
    RETURN_IF_ERROR(action(*path));
    context.PrintResult({{"file", *path}}, fmt::format("Wrote {}.", *path));
    return absl::OkStatus();
  });
  command.add_option("FILE", *path, "The file to write, with mode 0600")->required();
  return command;
}

}  // namespace

void AddKeyCommands(CLI::App& root) {
  CLI::App& group = GetCommandGroup(root, "key", "Create and rotate keys and admin tokens");
  AddFileCommand(group, "generate", "Create a cluster key", operations::GenerateClusterKeyFile);
  AddFileCommand(group, "generate-token", "Create an admin or monitoring token",
                 operations::GenerateTokenFile);
  AddFileCommand(group, "add", "Add a new key to a cluster key file", operations::AppendNewKey);
  AddFileCommand(group, "prune", "Remove all keys but the newest", operations::RemoveOldKeys);

  struct DeriveOptions {
    std::string cluster_key_file;
    std::string node;
  };
  const auto options = std::make_shared<DeriveOptions>();
  CLI::App& derive = AddFileCommand(group, "derive", "Derive the keys of a host",
                                    [options](const std::filesystem::path& output_path) {
                                      return operations::DeriveNodeKeyFile(
                                          options->cluster_key_file, options->node, output_path);
                                    });
  derive.add_option("--cluster-key", options->cluster_key_file, "The cluster key file")->required();
  derive.add_option("--node", options->node, "Such as host-0")->required();
}

}  // namespace shardnat::cli
