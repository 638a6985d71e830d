#include "wire/gmac.h"

#include <intel-ipsec-mb.h>

#include <array>

#include "base/check.h"

namespace shardnat::wire {
namespace {

// The direct API only reads the manager's function table, so all threads share one.
IMB_MGR* GetManager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    SHARDNAT_CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    return created;
  }();
  return manager;
}

}  // namespace

Gmac::Gmac(const Key& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof(key_data_));
  static_assert(alignof(gcm_key_data) == 64, "intel-ipsec-mb.h needs the macro LINUX");
  IMB_AES128_GCM_PRE(GetManager(), key.data(), reinterpret_cast<gcm_key_data*>(key_data_.data()));
}

void Gmac::ComputeTag(Nonce nonce, Bytes message, uint8_t* tag) const {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(GetManager(), reinterpret_cast<const gcm_key_data*>(key_data_.data()),
                     &context, nullptr, nullptr, 0, reinterpret_cast<const uint8_t*>(&nonce),
                     message.data(), message.size(), tag, kTagSize);
}

bool Gmac::VerifyTag(Nonce nonce, Bytes message, const uint8_t* tag) const {
  std::array<uint8_t, kTagSize> expected;
  ComputeTag(nonce, message, expected.data());
  // Branch-free, so that the time does not reveal how many bytes match.
  const uint64_t difference =
      (LoadUnaligned<uint64_t>(expected.data()) ^ LoadUnaligned<uint64_t>(tag)) |
      (LoadUnaligned<uint32_t>(expected.data() + 8) ^ LoadUnaligned<uint32_t>(tag + 8));
  return difference == 0;
}

}  // namespace shardnat::wire
