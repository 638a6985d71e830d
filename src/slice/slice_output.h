#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "packet/flow_key.h"
#include "placement/placement_map.h"
#include "slice/transit_packet.h"
#include "store/address_records.h"
#include "store/records.h"
#include "tunnel/close_notice.h"

namespace shardnat::slice {

// The worker, as one slice sees it. Unless stated otherwise, it is called only while the slice is
// owned. No method may call back into the slice or keep a reference to its arguments.
class SliceOutput {
 public:
  virtual ~SliceOutput() = default;

  // Whether the owner's lease is valid, so that packets which have waited may be translated.
  // Of the driver's current call.
  virtual Time GetTime() const = 0;
  virtual bool HasLease(Time now) const = 0;

  // See store::MayHaveLostFlows(). A closure lasts only while this is true.
  virtual bool MayHaveLostFlows() const { return true; }

  // The bound on a packet's time in the gateway, and on its time on the network.
  virtual Duration GetMaxPacketAge() const { return 900ms; }
  // For a packet with a connection number. If it has exceeded that age, also by its host's clock,
  // its connection's close notice may have passed it. Counts a drop if it returns true.
  virtual bool TryDropStalePacket(const PacketHeader& /*header*/) { return false; }

  // For a packet that opens `flow` and has no credit yet. Counts a refusal if it returns false.
  virtual bool TryTakeCredit(const packet::FlowKey& /*flow*/) { return true; }

  // The slice has counted a refused packet of `flow`.
  virtual void ReportRefusal(const packet::FlowKey& /*flow*/) {}

  // Whether a rule of the policy denies the new `flow`.
  virtual bool IsDenied(const packet::FlowKey& /*flow*/) const { return false; }
  // The slice has translated a packet of `session`, or a fragment.
  virtual void CountPacket(const nat::Session& /*session*/, nat::Direction /*direction*/,
                           size_t /*size*/, bool /*is_copy*/) {}

  virtual void SendEgress(Bytes packet, tunnel::TransitHistory history) = 0;
  virtual void SendDelivery(VmId vm, TenantId tenant, Bytes packet,
                            tunnel::TransitHistory history) = 0;
  virtual void SendRedirect(const tunnel::Redirect& redirect) = 0;
  // What these two send to one slice stays in order. That slice may be the sender itself.
  virtual void SendLookup(const PacketHeader& header, Bytes packet) = 0;
  virtual void SendMessage(SliceId destination, tunnel::Topic topic, Bytes message) = 0;

  // Where the worker delivers to `vm`.
  virtual std::optional<tunnel::AttachmentMessage> FindVmLocation(VmId /*vm*/) const {
    return std::nullopt;
  }
  // The VMs for which FindVmLocation() has a send time that a delayed packet may precede.
  virtual std::vector<VmId> ListRecentlyHeardVms() const { return {}; }
  // Starts loading what the next method reads for `vms`.
  virtual void PrefetchVmLocations(std::span<const VmId> /*vms*/) const {}
  // Takes a location from another shard, in every role. May call Slice::HandleVmChange().
  virtual void AdoptVmLocation(const tunnel::AttachmentMessage& /*location*/) {}
  virtual void SendCloseAcks(std::span<const tunnel::CloseAck> /*acks*/) {}
  virtual void SendAnnouncementAck(const tunnel::AttachmentMessage& /*location*/) {}

  // Called from StopOwning() with each packet that was waiting, for the slice's next owner.
  virtual void ReturnPacket(nat::Direction direction, const PacketHeader& header, Bytes packet) = 0;

  // The slice needs a map of at least `version`.
  virtual void RequestMap(MapVersion version) = 0;
  // Under map `version` the slice has no session in the sorted `buckets` and can create none. The
  // call is repeated every `release_scan_interval` for the buckets that the map still lists.
  virtual void ReleaseBuckets(MapVersion version, std::span<const placement::Bucket> buckets) = 0;
  // See store::PlanEmptyAddress(). The call is repeated likewise until the record has changed.
  virtual void ConfirmEmptyAddress(const store::AddressRecord& /*record*/) {}
  // The same for store::PlanHomeGroupDeparture().
  virtual void ConfirmDepartedTenant(const store::TenantRecord& /*record*/) {}
};

}  // namespace shardnat::slice
