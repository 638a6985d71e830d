#include "cli/commands/unit_sandbox.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <sstream>
#include <vector>

#include "base/status.h"
#include "os/process.h"

namespace shardnat::cli {
namespace {

namespace fs = std::filesystem;

fs::path ResolvePath(const fs::path& path) {
  std::error_code error;
  return fs::weakly_canonical(fs::absolute(path, error), error);
}

bool IsWithin(const fs::path& path, const fs::path& directory) {
  const fs::path relative = ResolvePath(path).lexically_relative(ResolvePath(directory));
  return !relative.empty() && *relative.begin() != "..";
}

// Splits each line of `systemctl show` into its name and the words of its value.
std::map<std::string, std::vector<std::string>> ParseProperties(const std::string& text) {
  std::map<std::string, std::vector<std::string>> properties;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string name;
    std::getline(words, name, '=');
    for (std::string word; words >> word;) properties[name].push_back(word);
  }
  return properties;
}

absl::Status CheckReadable(const std::string& key, const fs::path& path, const std::string& unit,
                           std::map<std::string, std::vector<std::string>>& properties) {
  const auto contains_path = [&](const fs::path& directory) { return IsWithin(path, directory); };
  if (std::ranges::count(properties["ProtectHome"], "yes") > 0 &&
      std::ranges::any_of(std::array{"/home", "/root", "/run/user"}, contains_path)) {
    return MakeFailedPrecondition("{}: ProtectHome hides {} from {}", key, path.native(), unit);
  }
  // Only root can test the permissions of another user.
  if (geteuid() != 0 || properties["User"].empty()) return absl::OkStatus();
  const std::string& user = properties["User"].front();
  if (os::RunCommand(
          {{"/sbin/runuser", "--user", user, "--", "test", "-r", ResolvePath(path).native()}})
          .ok()) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition("{}: the user {} of {} cannot read {}", key, user, unit,
                                path.native());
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
  if (!text.ok()) return absl::OkStatus();
  auto properties = ParseProperties(*text);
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
  std::vector<fs::path> writable = {"/dev"};
  if (std::ranges::count(properties["PrivateTmp"], "yes") > 0) {
    writable.insert(writable.end(), {"/tmp", "/var/tmp"});
  }
  for (const auto& [property, base] :
       {std::pair("ReadWritePaths", "/"), std::pair("BindPaths", "/"),
        std::pair("StateDirectory", "/var/lib"), std::pair("RuntimeDirectory", "/run"),
        std::pair("LogsDirectory", "/var/log"), std::pair("CacheDirectory", "/var/cache")}) {
    for (std::string value : properties[property]) {
      value.erase(0, value.find_first_not_of("-+"));
      std::istringstream paths(value);  // Such as SOURCE:DESTINATION.
      for (std::string path; std::getline(paths, path, ':');) {
        writable.push_back(fs::path(base) / path);
      }
    }
  }
  for (const auto& entry : directories) {
    const auto contains_path = [&](const fs::path& path) { return IsWithin(entry.second, path); };
    if (entry.second.empty() || std::ranges::any_of(writable, contains_path)) continue;
    return MakeFailedPrecondition(
        "{0}: {1} is read-only for {2}; add ReadWritePaths={1} with `systemctl edit {2}`",
        entry.first, entry.second.native(), unit);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::cli
