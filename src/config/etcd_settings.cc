#include "config/etcd_settings.h"

namespace shardnat::config {

etcd::ClientConfig ReadEtcdSettings(TomlReader& reader) {
  const auto read_path = [&](const std::string& key) {
    std::filesystem::path path;
    reader.Read(key, path);
    return path.string();
  };
  etcd::ClientConfig settings = {.ca_file = read_path("etcd.ca_file"),
                                 .certificate_file = read_path("etcd.certificate_file"),
                                 .key_file = read_path("etcd.key_file")};
  reader.ReadArray(reader.Require("etcd.endpoints"), settings.endpoints);
  if (reader.HasKey("etcd.endpoints")) {
    reader.CheckStatus("etcd", etcd::ValidateClientConfig(settings));
  }
  return settings;
}

}  // namespace shardnat::config
