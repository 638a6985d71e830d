#include "tunnel/attachment_token.h"

#include <gmock/gmock.h>

#include "tunnel/keys.h"
#include "wire/hex.h"
#include "wire/records.h"

namespace shardnat::tunnel {
namespace {

constexpr wire::Key kClusterKey{1};
constexpr Endpoint kHostEndpoint{Ipv4Address::FromOctets(10, 1, 0, 40), 7400};
constexpr wire::Attachment kAttachment{VmId{7}, TenantId{2}, Ipv4Address::FromOctets(10, 0, 0, 2),
                                       HostId{3}, 4};

wire::KeyRing GetHostKeys(uint32_t host) {
  return wire::DeriveNodeKeys({wire::Key{2}, kClusterKey}, wire::PeerKind::kHost, host);
}

TEST(AttachmentTokenTest, OnlyItsHostGetsTheKeyThatShardsDerive) {
  const AttachmentToken token = IssueToken(kClusterKey, kAttachment, kHostEndpoint);
  const AttachmentKeys keys = UnwrapKeys(token, GetHostKeys(3)).value();
  EXPECT_EQ(keys.id.GetHostEndpoint(), kHostEndpoint);
  EXPECT_EQ(keys.tunnel_key, DeriveAttachmentKey(DeriveClusterKey(kClusterKey).attachment_key,
                                                 keys.id, kAttachment.inside_address));
  EXPECT_FALSE(UnwrapKeys(token, GetHostKeys(4)));
  EXPECT_THAT(
      FormatToken(token),
      testing::Not(testing::HasSubstr(wire::FormatHex(wire::EncodeRecord(keys.tunnel_key)))));
  EXPECT_TRUE(wire::VerifyAttachment({kClusterKey}, token));
}

TEST(AttachmentTokenTest, ChangedFieldYieldsNoKey) {
  const AttachmentToken token = IssueToken(kClusterKey, kAttachment, kHostEndpoint);
  std::vector<AttachmentToken> changed(7, token);
  changed[0].vm = VmId{8};
  changed[1].tenant = TenantId{3};
  ++changed[2].inside_address.value;
  ++changed[3].move_counter;
  ++changed[4].keys->host_endpoint.address.value;
  ++changed[5].keys->host_endpoint.port;
  changed[6].keys->ciphertext.back() ^= 1;
  for (const AttachmentToken& other : changed) {
    EXPECT_FALSE(UnwrapKeys(other, GetHostKeys(3))) << FormatToken(other);
  }
}

TEST(AttachmentTokenTest, ParsesBothVersionsButNoTruncation) {
  for (const auto& [endpoint, prefix] : {std::pair(kHostEndpoint, "v2:"), {Endpoint{}, "v1:"}}) {
    const AttachmentToken token = IssueToken(kClusterKey, kAttachment, endpoint);
    const std::string text = FormatToken(token);
    EXPECT_THAT(text, testing::StartsWith(prefix));
    EXPECT_EQ(ParseToken(text + "\r\n").value(), token);
    EXPECT_FALSE(ParseToken(text + ":0").ok());
    for (size_t size = 0; size < text.size(); ++size) {
      EXPECT_FALSE(ParseToken(text.substr(0, size)).ok());
    }
  }
}

}  // namespace
}  // namespace shardnat::tunnel
