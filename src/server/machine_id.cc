#include "server/machine_id.h"

#include <sodium.h>

#include <array>

#include "base/bytes.h"
#include "os/file.h"

namespace shardnat::server {

std::string ReadMachineId() {
  constexpr size_t kMinIdLength = 32;  // An image's file is empty, or says "uninitialized".
  for (const char* path : {"/etc/machine-id", "/proc/sys/kernel/random/boot_id"}) {
    const std::string text = os::ReadFile(path).value_or("");
    if (text.size() < kMinIdLength) continue;
    // machine-id(5) asks that the id itself does not leave the machine.
    const std::string input = "shardnat " + text;
    std::array<uint8_t, crypto_generichash_BYTES_MIN> hash{};
    crypto_generichash(hash.data(), hash.size(), AsBytes(input).data(), input.size(), nullptr, 0);
    return std::string(AsStringView(hash));
  }
  return "";
}

}  // namespace shardnat::server
