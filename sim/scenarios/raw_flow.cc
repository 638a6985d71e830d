#include "sim/scenarios/raw_flow.h"

#include "host/flow_packet.h"

namespace shardnat::sim {

RawFlow::RawFlow(Scenario& sim, const FlowSpec& spec, const packet::PacketSpec& first_packet)
    : sim_(sim), spec_(spec) {
  using packet::tcp::kAck;
  using packet::tcp::kSyn;

  const std::vector<RawPacket> received = ExchangePacket(Side::kVm, first_packet);
  public_endpoint_ = packet::ParsePacket(received.at(0).bytes).flow_source;
  if (spec.protocol != packet::Protocol::kTcp) return;
  EXPECT_TRUE(IsTranslated(Side::kServer, {.tcp_flags = kSyn | kAck, .ack = 1}));
  EXPECT_TRUE(IsTranslated(Side::kVm, {.sequence = 1, .ack = 1}));
}

packet::PacketBuffer RawFlow::BuildPacket(Side sender, packet::PacketSpec spec) const {
  spec.protocol = spec_.protocol;
  spec.source = sender == Side::kVm ? Endpoint{spec_.vm.address, spec_.inside_port} : spec_.remote;
  spec.destination = sender == Side::kVm ? spec_.remote : public_endpoint_;
  return packet::BuildPacket(spec);
}

void RawFlow::SendPacket(Side sender, packet::PacketBuffer packet) {
  if (sender == Side::kVm) {
    sim_.cluster().SendFromVm(spec_.vm.id, std::move(packet));
  } else {
    sim_.cluster().SendFromInternet(std::move(packet));
  }
}

std::vector<RawPacket> RawFlow::ExchangePacket(Side sender, const packet::PacketSpec& spec) {
  SendPacket(sender, BuildPacket(sender, spec));
  return CollectRawPackets(sim_);
}

bool RawFlow::IsTranslated(Side sender, const packet::PacketSpec& spec) {
  const std::vector<RawPacket> received = ExchangePacket(sender, spec);
  return received.size() == 1 &&
         (sender == Side::kVm ? !received[0].vm : received[0].vm == spec_.vm.id);
}

void SendCopyBehindHost(Scenario& sim, Node host, VmId vm, packet::PacketBuffer packet) {
  host::FlowStore flows(sim.cluster().GetHostTables(host),
                        sim.cluster().options().vm_limits.flow_count, 0);
  const auto replace_entry = [&](const host::FlowEntry& entry) {
    if (const auto stored = flows.FindEntry(entry.id)) {
      host::FlowSnapshot changed{entry, stored->revision};
      flows.ReplaceEntry(changed);
    }
  };
  std::vector<host::FlowEntry> saved_entries;
  flows.VisitEntries([&](const host::FlowEntry& entry) { saved_entries.push_back(entry); });
  // As a retransmission, a SYN gets no new connection number, which no copy could have.
  const packet::PacketView view = packet::ParsePacket(packet);
  for (host::FlowEntry entry : saved_entries) {
    const auto syn = host::ReadFlowPacket(entry.id.attachment, view, packet::Direction::kOutbound);
    if (!view.IsInitialSyn() || syn.value().id != entry.id) continue;
    entry.tcp = {};
    entry.tcp.TrackSyn(syn->segment);
    replace_entry(entry);
  }
  sim.cluster().SendFromVm(vm, std::move(packet));
  sim.RunFor(10ms);
  for (const host::FlowEntry& entry : saved_entries) replace_entry(entry);
}

void DropResetsOfVms(Scenario& sim) {
  const auto is_reset = [](const Message& message) {
    return packet::ParsePacket(GetTunneledPacket(message.datagram)).HasTcpFlag(packet::tcp::kRst);
  };
  sim.network().DropMessages({.from = {kAllHosts}, .filter = is_reset});
}

std::vector<RawPacket> CollectRawPackets(Scenario& sim) {
  sim.RunFor(10ms);
  return sim.traffic().TakeRawPackets();
}

}  // namespace shardnat::sim
