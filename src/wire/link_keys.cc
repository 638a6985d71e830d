#include "wire/link_keys.h"

#include <algorithm>
#include <cstddef>

#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr std::string_view kSignaturePurpose = "handshake";
// The nonces of bundles have the directions 0 and 1.
constexpr uint32_t kFirstHeartbeatDirection = 2;

Bytes GetSignedBytes(const HandshakeMessage& message) {
  return EncodeRecord(message).first(offsetof(HandshakeMessage, signature));
}

Bytes GetSignedBytes(const ProcessHeartbeatMessage& message) {
  return EncodeRecord(message).first(offsetof(ProcessHeartbeatMessage, tag));
}

HandshakeMessage SignHandshake(const Key& key, HandshakeMessage message) {
  message.signature = SignMessage(key, kSignaturePurpose, GetSignedBytes(message));
  return message;
}

std::optional<uint64_t> VerifyWithKey(const LinkKey* key, Bytes message, uint64_t highest_counter) {
  if (key == nullptr) return std::nullopt;
  const uint64_t counter = ExpandCounter(LoadUnaligned<BundleHeader>(message.data()).counter,
                                         std::max(highest_counter, key->remote.counter));
  const Gmac::Nonce nonce{counter, 1 - key->send_direction};
  if (!key->gmac.VerifyTag(nonce, message, message.data() + message.size())) return std::nullopt;
  return counter;
}

bool IsRetired(const LinkKey* key, const KeyRing& keys) {
  return key != nullptr && std::find(keys.begin(), keys.end(), key->long_term_key) == keys.end();
}

}  // namespace

// The reply contains both identities and both nonces.
LinkKey::LinkKey(const Key& long_term_key, const HandshakeMessage& local,
                 const HandshakeMessage& remote)
    : gmac(DeriveKey(long_term_key, "link key",
                     GetSignedBytes(local.type == DatagramType::kHelloReply ? local : remote))),
      send_direction(local.type == DatagramType::kHelloReply ? 1 : 0),
      remote(remote),
      local(local),
      long_term_key(long_term_key) {}

ProcessHeartbeatMessage LinkKey::MakeProcessHeartbeat(uint64_t counter) const {
  ProcessHeartbeatMessage message{.link_index = remote.link_index, .counter = counter};
  gmac.ComputeTag({counter, kFirstHeartbeatDirection + send_direction}, GetSignedBytes(message),
                  message.tag.data());
  return message;
}

std::optional<Key> FindSigningKey(const KeyRing& keys, const HandshakeMessage& message) {
  for (const Key& key : keys) {
    if (VerifySignature(key, kSignaturePurpose, GetSignedBytes(message), message.signature)) {
      return key;
    }
  }
  return std::nullopt;
}

std::vector<HandshakeMessage> LinkKeys::MakeHellos(const KeyRing& keys,
                                                   const HandshakeMessage& local, Random& random) {
  if (!hello_) {
    hello_ = local;
    random.FillBytes(hello_->hello_nonce);
  }
  std::vector<HandshakeMessage> hellos;
  for (const Key& key : keys) hellos.push_back(SignHandshake(key, *hello_));
  return hellos;
}

HandshakeMessage LinkKeys::AnswerHello(const Key& key, const HandshakeMessage& hello,
                                       HandshakeMessage local, Random& random) {
  // A repeated hello gets the same reply, whichever of the initiator's keys signed it.
  for (const LinkKey* known : {pending_.get(), current_.get()}) {
    if (known != nullptr && known->remote.hello_nonce == hello.hello_nonce) return known->local;
  }
  local.type = DatagramType::kHelloReply;
  local.hello_nonce = hello.hello_nonce;
  random.FillBytes(local.reply_nonce);
  pending_ = std::make_unique<LinkKey>(key, SignHandshake(key, local), hello);
  return pending_->local;
}

std::unique_ptr<LinkKey> LinkKeys::AcceptReply(const Key& key, const HandshakeMessage& reply) {
  if (!hello_ || hello_->hello_nonce != reply.hello_nonce) return nullptr;
  return std::make_unique<LinkKey>(key, *hello_, reply);
}

std::optional<uint64_t> LinkKeys::VerifyBundle(Bytes message, uint64_t highest_counter) const {
  const auto counter = VerifyWithKey(current_.get(), message, highest_counter);
  return counter ? counter : VerifyWithKey(previous_.get(), message, highest_counter);
}

bool LinkKeys::VerifyProcessHeartbeat(const ProcessHeartbeatMessage& message) const {
  return std::ranges::any_of(std::array{current_.get(), previous_.get()}, [&](const LinkKey* key) {
    return key != nullptr && key->gmac.VerifyTag({message.counter, kFirstHeartbeatDirection + 1 -
                                                                       key->send_direction},
                                                 GetSignedBytes(message), message.tag.data());
  });
}

std::unique_ptr<LinkKey> LinkKeys::TakeConfirmedKey(Bytes message) {
  return VerifyWithKey(pending_.get(), message, 0) ? std::move(pending_) : nullptr;
}

void LinkKeys::InstallKey(std::unique_ptr<LinkKey> key) {
  hello_.reset();
  previous_ = std::exchange(current_, std::move(key));
  for (std::unique_ptr<LinkKey>* other : {&previous_, &pending_}) {
    if (*other && (*other)->remote.link_instance != current_->remote.link_instance) other->reset();
  }
}

bool LinkKeys::IsCurrentRetired(const KeyRing& keys) const {
  return IsRetired(current_.get(), keys);
}

void LinkKeys::DiscardRetired(const KeyRing& keys) {
  for (std::unique_ptr<LinkKey>* key : {&current_, &previous_, &pending_}) {
    if (IsRetired(key->get(), keys)) key->reset();
  }
  if (!current_) previous_.reset();
}

}  // namespace shardnat::wire
