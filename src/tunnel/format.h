#pragma once

// The tunnel's datagrams: one packet or message in each, behind a fixed header, with no link state.
// A struct's wire form is its memory, so integers are little-endian. BPF programs include this.

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/address_types.h"
#include "base/id_types.h"
#include "tunnel/hop_header.h"
#include "tunnel/packet_marks.h"

namespace shardnat::tunnel {

// Names one cluster key. See tunnel/keys.h.
enum class KeyId : uint16_t {};

// One placement of a VM. Together with the VM's inside address it determines the key of the VM's
// datagrams, so a host can send only for its own VMs and a shard needs no directory to verify that.
struct AttachmentId {
  VmId vm{};
  TenantId tenant{};
  uint32_t move_counter = 0;  // Of two attachments of a VM, the greater counter supersedes.
  Ipv4Address host_address;
  uint16_t host_port = 0;
  KeyId key_id{};

  Endpoint GetHostEndpoint() const { return {host_address, host_port}; }
  bool operator==(const AttachmentId&) const = default;
};
static_assert(sizeof(AttachmentId) == 24);

// A VM's location, as one shard tells it to another.
struct AttachmentMessage {
  AttachmentId attachment;
  Ipv4Address inside_address;
  // A Stamp::send_time that the attachment's host has reached, or 0. See PeerClock.
  CoarseTime send_time = 0;
};

// What follows the header.
enum class MessageType : uint8_t {
  kPacket,
  // In a kHostMessage, after the VM's inside address in network byte order, which its key needs.
  kHello,         // Empty. It asks whether the attachment is current, and for the map's version.
  kMapRequest,    // See placement/map_transfer.h.
  kPathEcho,      // The body of a kPathProbe. It goes to the probe's sender, not to a slice.
  kCloseNotices,  // See tunnel/close_notice.h.
  kAnnouncement,  // Empty. It tells one slice's owner of a new attachment.
  // In a kShardMessage.
  kAccepted,    // FlowTimeouts, or a reading of the host's send clock. These two answer kHello.
  kSuperseded,  // The VM has been detached or has moved on.
  kMapChunk,
  kPathProbe,  // Opaque to the host. See shard/host_monitor.h.
  kRedirect,   // A Redirect.
  kCloseAcks,  // See tunnel/close_notice.h.
  // A SliceId. Both replicas of that slice have the announced attachment, or the slice has no
  // session of the VM.
  kAnnouncementAck,
  // In a kSliceMessage.
  kLookup,         // See tunnel/lookup_message.h.
  kInboundPacket,  // Only from a replica to the owner.
  kSliceTopic,     // A TopicHeader and a message.
  kAttachment,     // An AttachmentMessage, which the receiver may not have from the store.
  kEgressPacket,   // A translated packet, which the buddy sends for an owner without an uplink.
};

// During a rotation, the receiver of a slice message may lack either the sender's oldest key or its
// newest. So the message is sent under each key, with this flag in the MessageType under all but
// the oldest. A receiver takes a flagged message only under its own oldest key, and so exactly one.
inline constexpr uint8_t kAlternateKeyFlag = 0x80;

constexpr MessageType ClearAlternateKeyFlag(MessageType type) {
  return static_cast<MessageType>(ToNumber(type) & ~kAlternateKeyFlag);
}

// The payload of a large TCP packet that is signed before a NIC, or the agent, segments it.
struct SequenceRange {
  uint32_t first_sequence = 0;
  uint16_t size = 0;
  bool has_fin = false;
};

// What the sender of an AttachedHeader says about itself and the body.
struct Stamp {
  static constexpr uint8_t kRangeFlag = 0x01;
  static constexpr uint8_t kRangeFinFlag = 0x02;

  // These three are for a datagram with a packet. One with a connection number has no range.
  bool HasRange() const { return (ToNumber(message_type) & kRangeFlag) != 0; }
  SequenceRange GetRange() const {
    return {incarnation_low_bits, ToNumber(shard), (ToNumber(message_type) & kRangeFinFlag) != 0};
  }
  // After AttachedHeader::SetMarks().
  void SetRange(const SequenceRange& range) {
    message_type = static_cast<MessageType>(ToNumber(message_type) | kRangeFlag |
                                            (range.has_fin ? kRangeFinFlag : 0));
    map_version = incarnation_low_bits;
    shard = ShardId{range.size};
    incarnation_low_bits = range.first_sequence;
  }

  // On the sender's clock. It is compared only with other readings of that clock.
  CoarseTime send_time = 0;
  MapVersion map_version = 0;   // With a range, the FlowTag.
  Type type = Type::kOutbound;  // Authenticates HopHeader::type, and so the direction.
  // A kOutbound datagram has the flags above and PacketMarks::GetFlags() here.
  MessageType message_type = MessageType::kPacket;
  // From a shard. A host stores its range, connection counter or FlowTag in these 48 bits.
  ShardId shard{};
  uint32_t incarnation_low_bits = 0;
};
static_assert(sizeof(Stamp) == 16);

using Mac = uint64_t;

// Between a host and a shard. See ComputePacketMac() and ComputeMessageMac().
struct AttachedHeader {
  // These five are for a kOutbound datagram.
  MapVersion GetMapVersion() const { return stamp.HasRange() ? 0 : stamp.map_version; }
  ConnectionNumber GetConnectionNumber() const {
    if ((ToNumber(stamp.message_type) & PacketMarks::kNumberFlag) == 0) return {};
    return {attachment.move_counter, ToNumber(stamp.shard), stamp.incarnation_low_bits};
  }
  FlowTag GetFlowTag() const {
    if ((ToNumber(stamp.message_type) & PacketMarks::kNumberFlag) != 0) return kUnknownFlowTag;
    return stamp.HasRange() ? stamp.map_version : stamp.incarnation_low_bits;
  }
  PacketMarks GetMarks() const {
    return PacketMarks::FromFlags(ToNumber(stamp.message_type), GetConnectionNumber(),
                                  GetFlowTag());
  }
  // The number's move counter is not sent: the receiver takes that of `attachment`.
  void SetMarks(const PacketMarks& marks) {
    stamp.message_type = MessageType{marks.GetFlags()};
    stamp.shard = static_cast<ShardId>(marks.connection_number.counter_high);
    stamp.incarnation_low_bits = marks.connection_number.counter_low | marks.flow_tag;
  }

  HopHeader hop;
  AttachmentId attachment;
  Stamp stamp;
  Mac mac = 0;
};
static_assert(sizeof(AttachedHeader) ==
              offsetof(HopHeader, slice) + 4 * HopHeader::kLongOptionLength);

// From a shard to a slice. `mac` covers HopHeader::slice and all that follows `mac`.
struct SliceMessageHeader {
  HopHeader hop;
  Mac mac = 0;
  uint32_t sender = 0;       // A hash of the shard and its incarnation.
  CoarseTime send_time = 0;  // On the clock of `sender`.
  KeyId key_id{};
  MessageType message_type = MessageType::kPacket;
  uint8_t relay_count = 0;  // How often a replica has relayed the content to the slice's owner.
  // Only for kLookup. See slice::PacketHeader.
  uint8_t route_length_and_marks = 0;  // The length, plus PacketMarks::GetFlags().
  uint8_t lookup_flags = 0;
  uint8_t hop_count = 0;
  uint8_t is_split : 1 = 0;
  uint8_t has_group_miss : 1 = 0;
  uint8_t has_flow_tag : 1 = 0;
  uint8_t reserved : 5 = 0;
};
static_assert(sizeof(SliceMessageHeader) == 48);

inline constexpr size_t kMaxRouteLength = 8;

struct LookupHeader {
  VmId vm{};
  TenantId tenant{};
  MapVersion map_version = 0;
};
static_assert(sizeof(LookupHeader) == 16);

enum class Topic : uint16_t {
  kQuota,
  kTenantRecords,
  kSummaryRequest,
  kSummaryPage,
  kReferral,
  kAnnouncement,  // The AttachmentMessage of a host's MessageType::kAnnouncement.
  kCloseNotices,
};

// Starts a message between two slices, which may be lost, reordered or duplicated.
struct TopicHeader {
  SliceId source{};
  Topic topic = Topic::kQuota;
};

// Tells a VM's host that `slice` has the session of a flow.
struct Redirect {
  VmId vm{};
  Ipv4Address remote_address;
  uint16_t inside_port = 0;  // The ports and `protocol` are those of the flow's key.
  uint16_t remote_port = 0;
  SliceId slice{};
  uint8_t protocol = 0;
  uint8_t is_home_group = 0;           // If not 0, `slice` has all sessions of the VM's tenant.
  FlowTag flow_tag = kUnknownFlowTag;  // If it is known, it replaces that of the flow.
};

// What a next hop has received of one round.
struct RoundReport {
  // Bit c is set if a datagram of class c was left to the next hop's worker.
  uint32_t worker_class_mask = 0;
  uint16_t datagram_count = 0;  // Modulo 2^16.
  uint16_t reserved = 0;

  bool operator==(const RoundReport&) const = default;
};

inline constexpr Round kReportedRoundCount = 8;

// A probe, and the echo that replaces it in place. `mac` covers all that follows it.
struct Probe {
  static constexpr uint8_t kUnhealthyRouteFlag = 0x01;  // Some slice has no healthy path.
  static constexpr uint8_t kFailingRouteFlag = 0x02;    // And not only because of a hold-down.
  // The other bits count the slices without a healthy path.
  static constexpr uint8_t kUnhealthyRouteUnit = 0x04;
  static constexpr uint8_t kMaxUnhealthyRouteCount = 0xff / kUnhealthyRouteUnit;

  // In `worker_lag_us`: a worker has stopped, so the shard only translates its existing sessions.
  static constexpr uint32_t kStoppedWorkerFlag = 0x8000'0000;

  HopHeader hop;  // Only its framing and `type` are used.
  Mac mac = 0;
  Round round = 0;  // The round that the probe ends.
  PathIndex path = kNoPath;
  KeyId key_id{};
  Type type = Type::kProbe;

  // The remaining fields are 0 in a probe.

  // Only from a router: the flags, and how many slices it reaches without a detour. It reports no
  // slice while it starts or stops.
  uint8_t impairment = 0;
  uint16_t route_count = 0;
  // The next hop's workers had finished every datagram that arrived this long before the probe.
  uint32_t worker_lag_us = 0;
  // Element i is for round `round` - i.
  std::array<RoundReport, kReportedRoundCount> rounds{};
};
static_assert(sizeof(Probe) == 112);

// The most that precedes a packet of the tunnel's MTU: the underlay's IPv4 and UDP headers, and
// kMaxHeaderSize.
inline constexpr size_t kMaxOverhead = 100;
inline constexpr size_t kMaxHeaderSize = kMaxOverhead - 28;
static_assert(sizeof(AttachedHeader) <= kMaxHeaderSize);

// The source port of a flow's datagrams, which spreads flows over ECMP paths and receive queues.
constexpr uint16_t GetSourcePort(uint32_t flow_hash) { return 0xc000 | (flow_hash & 0x3fff); }

}  // namespace shardnat::tunnel
