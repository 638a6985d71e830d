#pragma once

// What nodes pass to Link::PublishState(): one header record followed by a list of records.
//
//   from      to        header       list
//   shard     router    NodeState    AnnouncementRecord
//   host      router    NodeState    Attachment
//   upstream  router    NodeState    PrefixRecord
//   router    shard     RouterState  RouteReport
//   router    host      RouterState  AttachmentVerdict
//   router    upstream  RouterState
//   router    router    RouterState  the last sequence number of its directory log

#include <cstdint>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "wire/keys.h"
#include "wire/records.h"

namespace shardnat::wire {

inline constexpr size_t kMaxAttachmentsPerHost = 16'384;
inline constexpr size_t kMaxPrefixesPerUpstream = 4'096;

struct NodeState {
  MapVersion map_version = 0;
};

struct RouterState {
  MapVersion map_version = 0;
  uint8_t is_ready = 0;  // Has a route and is not shutting down.
  // Set only with `is_ready`, because version 0.2.0 reads both bytes as that field.
  uint8_t has_single_homed_hosts = 0;
  uint16_t has_uplink = 0;

  bool operator==(const RouterState&) const = default;
};

struct PrefixRecord {
  Ipv4Address base;
  uint32_t length = 0;

  // Returns nullopt unless the record is a valid prefix.
  std::optional<Ipv4Prefix> ToPrefix() const {
    const Ipv4Prefix prefix{base, static_cast<uint8_t>(length)};
    if (length > 32 || base.value % prefix.GetAddressCount() != 0) return std::nullopt;
    return prefix;
  }
};

enum class RouteRole : uint16_t {
  kOwner,     // The best route. Only this role raises the epoch fence.
  kBackup,    // The route in use while the owner is lost.
  kObserver,  // No route: only asks for reports.
};

// Orders the versions of one slice record.
struct RecordVersion {
  Epoch epoch = 0;
  uint32_t generation = 0;

  auto operator<=>(const RecordVersion&) const = default;
};

struct AnnouncementRecord {
  PrefixRecord prefix;
  Epoch epoch = 0;
  SliceId slice{};
  RouteRole role{};
  uint32_t generation = 0;  // Of the slice record that the announcer knows.
};

// A router's answer to one announcement.
struct RouteReport {
  SliceId slice{};
  uint16_t is_routed = 0;        // Whether the next hop is the owner at `highest_epoch`.
  Epoch highest_epoch = 0;       // That an owner has announced.
  Epoch lost_epoch = 0;          // The announcement's epoch if its owner is lost, otherwise 0.
  RecordVersion newest_version;  // That any shard has announced, in any role.
};

// A router's answer to one attachment.
struct AttachmentVerdict {
  VmId vm{};
  Signature signature{};
  uint32_t is_accepted = 0;
  // The packets/s to which the host is asked to limit an accepted VM; 0 for no limit.
  uint32_t max_packet_rate = 0;
};

template <WireRecord Header, WireRecord Record>
std::vector<uint8_t> EncodeState(const Header& header, const std::vector<Record>& records) {
  const Bytes list = EncodeRecords(records);
  std::vector<uint8_t> state(sizeof(Header) + list.size());
  StoreUnaligned(state.data(), header);
  std::copy(list.begin(), list.end(), state.begin() + sizeof(Header));
  return state;
}

// Returns a default header if the peer has published nothing.
template <WireRecord Header>
Header DecodeStateHeader(Bytes state) {
  return DecodeRecord<Header>(state).value_or(Header{});
}

template <WireRecord Header, WireRecord Record>
std::vector<Record> DecodeStateList(Bytes state) {
  return DecodeRecords<Record>(state.subspan(std::min(state.size(), sizeof(Header))));
}

}  // namespace shardnat::wire
