#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "wire/datagram.h"

namespace shardnat::wire {

// The result of one handshake.
struct LinkKey {
  LinkKey(const Key& long_term_key, const HandshakeMessage& local, const HandshakeMessage& remote);

  // `counter` must increase with each call.
  ProcessHeartbeatMessage MakeProcessHeartbeat(uint64_t counter) const;

  Gmac gmac;
  uint32_t send_direction;  // Separates the nonces of the two ends.
  HandshakeMessage remote;  // The peer's message.
  HandshakeMessage local;
  Key long_term_key;
};

// Returns the key of `keys` that signed `message`.
std::optional<Key> FindSigningKey(const KeyRing& keys, const HandshakeMessage& message);

// The handshake and the authentication of one link.
//
// The initiator uses a key once a reply has echoed its nonce. The responder keeps the key pending
// until a bundle proves that the initiator has it, so a replayed hello changes nothing. The
// previous key stays valid for receiving, so a handshake on a working link loses no bundle.
class LinkKeys {
 public:
  // The key for sending, or null before the first handshake.
  const LinkKey* GetCurrent() const { return current_.get(); }
  bool IsAwaitingReply() const { return hello_.has_value(); }

  // Returns one hello for each of `keys`. `local` has every field but the nonces and the signature.
  // Repeats the same hellos until a reply is accepted or CancelHello() is called.
  std::vector<HandshakeMessage> MakeHellos(const KeyRing& keys, const HandshakeMessage& local,
                                           Random& random);
  void CancelHello() { hello_.reset(); }
  // Returns the reply to `hello`, which `key` has signed.
  HandshakeMessage AnswerHello(const Key& key, const HandshakeMessage& hello,
                               HandshakeMessage local, Random& random);
  // Returns the new link key, or null if `reply` does not answer the outstanding hello.
  std::unique_ptr<LinkKey> AcceptReply(const Key& key, const HandshakeMessage& reply);

  // `message` is a bundle's header and frames, and is followed by the tag. Returns the full counter
  // if the current or previous key verifies the tag.
  std::optional<uint64_t> VerifyBundle(Bytes message, uint64_t highest_counter) const;
  bool VerifyProcessHeartbeat(const ProcessHeartbeatMessage& message) const;
  // Returns the pending key if it verifies the bundle, otherwise null.
  std::unique_ptr<LinkKey> TakeConfirmedKey(Bytes message);
  // Makes a result of AcceptReply() or TakeConfirmedKey() the current key.
  void InstallKey(std::unique_ptr<LinkKey> key);

  // Whether the current key stems from a long-term key outside `keys`.
  bool IsCurrentRetired(const KeyRing& keys) const;
  // Discards every link key that stems from a long-term key outside `keys`.
  void DiscardRetired(const KeyRing& keys);

 private:
  std::unique_ptr<LinkKey> current_;
  std::unique_ptr<LinkKey> previous_;
  std::unique_ptr<LinkKey> pending_;
  std::optional<HandshakeMessage> hello_;
};

}  // namespace shardnat::wire
