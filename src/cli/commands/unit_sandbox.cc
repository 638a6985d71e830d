#include "cli/commands/unit_sandbox.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <sstream>
#include <vector>

#include "base/status.h"
#include "config/start_checks.h"
#include "os/process.h"

namespace shardnat::cli {
namespace {

namespace fs = std::filesystem;
using Properties = std::map<std::string, std::vector<std::string>>;

fs::path ResolvePath(const fs::path& path) {
  std::error_code error;
  return fs::weakly_canonical(fs::absolute(path, error), error);
}

bool IsWithin(const fs::path& path, const fs::path& directory) {
  const fs::path relative = ResolvePath(path).lexically_relative(ResolvePath(directory));
  return !relative.empty() && *relative.begin() != "..";
}

// Splits each line of `systemctl show` into its name and the words of its value.
Properties ParseProperties(const std::string& text) {
  Properties properties;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string name;
    std::getline(words, name, '=');
    for (std::string word; words >> word;) properties[name].push_back(word);
  }
  return properties;
}

// Runs `test test_option path` as the unit's user. Only root can, so for others this is true.
bool HasPermission(Properties& properties, const char* test_option, const fs::path& path) {
  return geteuid() != 0 || properties["User"].empty() ||
         os::RunCommand({{"/sbin/runuser", "--user", properties["User"].front(), "--", "test",
                          test_option, ResolvePath(path).native()}})
             .ok();
}

absl::Status CheckReadable(const std::string& key, const fs::path& path, const std::string& unit,
                           Properties& properties) {
  const auto contains_path = [&](const fs::path& directory) { return IsWithin(path, directory); };
  if (std::ranges::count(properties["ProtectHome"], "yes") > 0 &&
      std::ranges::any_of(std::array{"/home", "/root", "/run/user"}, contains_path)) {
    return MakeFailedPrecondition("{}: ProtectHome hides {} from {}", key, path.native(), unit);
  }
  if (HasPermission(properties, "-r", path)) return absl::OkStatus();
  return MakeFailedPrecondition("{}: the user {} of {} cannot read {}", key,
                                properties["User"].front(), unit, path.native());
}

// Returns the entry of `property`, which is relative to `base`, that contains `path`.
std::optional<fs::path> FindContainingPath(Properties& properties, const char* property,
                                           const fs::path& base, const fs::path& path) {
  for (std::string value : properties[property]) {
    value.erase(0, value.find_first_not_of("-+"));
    std::istringstream entries(value);  // Such as SOURCE:DESTINATION.
    for (std::string entry; std::getline(entries, entry, ':');) {
      if (IsWithin(path, base / entry)) return base / entry;
    }
  }
  return std::nullopt;
}

absl::Status CheckWritable(const std::string& key, const fs::path& path, const std::string& unit,
                           Properties& properties) {
  const bool is_in_private_directory = std::ranges::count(properties["PrivateTmp"], "yes") > 0 &&
                                       (IsWithin(path, "/tmp") || IsWithin(path, "/var/tmp"));
  // The unit sees other files there than this process does.
  if (is_in_private_directory || IsWithin(path, "/dev") ||
      FindContainingPath(properties, "BindPaths", "/", path)) {
    return absl::OkStatus();
  }
  const fs::path ancestor = config::FindExistingAncestor(path);
  std::optional<fs::path> mount = FindContainingPath(properties, "ReadWritePaths", "/", ancestor);
  for (const auto& [property, base] :
       {std::pair("StateDirectory", "/var/lib"), std::pair("RuntimeDirectory", "/run"),
        std::pair("LogsDirectory", "/var/log"), std::pair("CacheDirectory", "/var/cache")}) {
    const std::optional<fs::path> directory = FindContainingPath(properties, property, base, path);
    if (!directory) continue;
    // systemd then creates the directory, or gives it to the user with all of its contents.
    if (!HasPermission(properties, "-O", *directory)) return absl::OkStatus();
    mount = directory;
  }
  if (!mount) {
    return MakeFailedPrecondition(
        "{0}: {1} is read-only for {2}; create it, and add ReadWritePaths={1} with "
        "`systemctl edit {2}`",
        key, path.native(), unit);
  }
  if (HasPermission(properties, "-w", ancestor)) return absl::OkStatus();
  return MakeFailedPrecondition("{}: the user {} of {} cannot write to {}", key,
                                properties["User"].front(), unit, ancestor.native());
}

// Whether `path` exists, or systemd may provide it at the start of a unit. The checked file may be
// a copy that no unit runs, so this accepts the places of any unit's directories.
bool CanExistAtStart(const fs::path& path, Properties& properties) {
  const auto contains_path = [&](const fs::path& directory) { return IsWithin(path, directory); };
  std::error_code error;
  return fs::exists(path, error) || error ||
         std::ranges::any_of(std::array{"/run", "/var/lib", "/var/log", "/var/cache"},
                             contains_path) ||
         FindContainingPath(properties, "BindPaths", "/", path);
}

// A node creates neither the directory of its socket nor the target of a symbolic link.
absl::Status CheckMissingDirectory(const std::string& key, const WrittenDirectories& directories,
                                   Properties& properties) {
  std::error_code error;
  const fs::path path = fs::absolute(directories.at(key), error);
  fs::path ancestor = path;
  while (ancestor.has_relative_path() && !exists(symlink_status(ancestor, error))) {
    ancestor = ancestor.parent_path();
  }
  fs::path required = key == "admin.socket" ? path : fs::path();
  if (is_symlink(ancestor, error) && !exists(ancestor, error)) {
    required = ancestor.parent_path() / read_symlink(ancestor, error);
  }
  const auto creates_required = [&](const auto& entry) {
    return entry.first != key && !entry.second.empty() && IsWithin(entry.second, required);
  };
  if (required.empty() || CanExistAtStart(required, properties) ||
      (required != path && is_symlink(required, error)) ||
      std::ranges::any_of(directories, creates_required)) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition("{}: the directory {} does not exist", key, required.native());
}

}  // namespace

absl::Status CheckUnitSandbox(std::string_view name, const fs::path& config_path,
                              const config::Document& document,
                              const WrittenDirectories& directories) {
  // systemd sets it for the unit's own check, which runs in the sandbox.
  if (std::getenv("RUNTIME_DIRECTORY") != nullptr) return absl::OkStatus();
  const std::string unit = fmt::format("shardnat-{}.service", name.substr(0, name.find('-')));
  const absl::StatusOr<std::string> text = os::RunCommand(
      {{"systemctl", "show", unit,
        "--property=ExecStart,ProtectSystem,PrivateTmp,ReadWritePaths,BindPaths,StateDirectory,"
        "RuntimeDirectory,LogsDirectory,CacheDirectory,ProtectHome,User"}});
  auto properties = ParseProperties(text.value_or(""));
  for (const char* key : {"admin.socket", "flow_log.directory"}) {
    if (directories.contains(key) && !directories.at(key).empty())
      RETURN_IF_ERROR(CheckMissingDirectory(key, directories, properties));
  }
  if (std::ranges::count(properties["ExecStart"], ResolvePath(config_path).native()) == 0 ||
      std::ranges::count(properties["ProtectSystem"], "strict") == 0) {
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(CheckReadable("--config", config_path, unit, properties));
  for (const auto& [key, value] : document) {
    if (!key.ends_with("_file") || value.items.size() != 1 || value.items.front().empty()) continue;
    RETURN_IF_ERROR(
        CheckReadable(key, config_path.parent_path() / value.items.front(), unit, properties));
  }
  for (const auto& [key, path] : directories) {
    if (!path.empty()) RETURN_IF_ERROR(CheckWritable(key, path, unit, properties));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::cli
