#pragma once

#include <vector>

#include "fastpath/slice_writer.h"
#include "fastpath/testing/test_worker.h"
#include "shard/data_path.h"
#include "wire/testing/test_peer.h"

namespace shardnat::shard {

// One worker's DataPath without XDP. Slice 0 has a lease and an active table, and the input for
// the slices is only collected.
class TestDataPath final : private DataPath::Handler,
                           private wire::LinkHandler,
                           private DatagramSender,
                           private EventSink,
                           private PacketSink {
 public:
  TestDataPath() {
    slice_.ActivateTable(sessions.table_id(), /*is_complete=*/false);
    slice_.SetTableCommitTime(0);
    slice_.SetLeaseEnd(kNever);
    path.ReportProgress(now, /*slowdown=*/1);
    path.RunTimers(now);
    path.Poll(now, InputState::kDrained, kNever);
  }

  nat::SessionId AddSession(const fastpath::TestFlow& flow,
                            fastpath::SessionMode mode = fastpath::SessionMode::kTranslate) {
    return sessions.AddSession(flow.binding, flow.attachment.vm, mode).value();
  }

  // Replaces the page of the VM.
  void WriteVmRecord(const fastpath::TestFlow& flow, bool is_detached = false) {
    const tunnel::AttachmentId& id = flow.attachment;
    const store::VmRecord record{.id = id.vm,
                                 .is_detached = is_detached,
                                 .tenant = id.tenant,
                                 .inside_address = flow.binding.inside_address,
                                 .host_endpoint = id.GetHostEndpoint(),
                                 .move_counter = id.move_counter,
                                 .key_id = ToNumber(id.key_id)};
    state.vms.Put({{.id = store::GetVmPageId(id.vm),
                    .records = std::make_shared<store::VmPage::Records>(1, record)}});
    path.HandleClusterState(now, state);
  }

  // One iteration of the worker. It replaces the three lists of output.
  void ReceiveDatagram(tunnel::Buffer datagram, Endpoint source = fastpath::kTestRouterEndpoint) {
    slice_inputs.clear();
    uplink_packets.clear();
    sent_datagrams.clear();
    path.ReceiveDatagram(now, {.source = source, .bytes = datagram});
    RunFor(0s);
  }
  void RunFor(Duration duration) {
    now += duration;
    path.ReportProgress(now, /*slowdown=*/1);
    path.RunTimers(now);
    path.Poll(now, InputState::kDrained, kNever);
  }

  uint64_t CountDrops(const std::string& reason) const {
    ShardStatus status;
    path.AddToStatus(status);
    return status.drops[reason];
  }

  Time now{1000s};
  ShardConfig config{.routers = {{fastpath::kTestRouter, fastpath::kTestRouterEndpoint}},
                     .cluster_keys = {wire::kTestKey}};
  store::ClusterState state;
  std::vector<StoredInput> slice_inputs;
  std::vector<tunnel::Buffer> uplink_packets;
  std::vector<std::pair<Endpoint, tunnel::Buffer>> sent_datagrams;  // With their destinations.

 private:
  void HandleInput(const SliceInput& input) override { slice_inputs.emplace_back(input); }
  void OnFrame(Time /*now*/, wire::Link& /*link*/, const wire::Frame& /*frame*/) override {}
  void OnLinkChange(Time /*now*/, wire::Link& /*link*/) override {}
  void ReportEvent(Event /*event*/) override {}
  void WritePacket(Bytes packet) override {
    uplink_packets.emplace_back(packet.begin(), packet.end());
  }
  void Send(std::span<const DatagramTrain> trains) override {
    for (const DatagramTrain& train : trains) {
      sent_datagrams.emplace_back(train.destination,
                                  tunnel::Buffer(train.bytes.begin(), train.bytes.end()));
    }
  }

  Random random_{1};
  nat::Arena arena_;
  const fastpath::TableSet tables_ = fastpath::TableSet::Allocate(
      {.session_capacity = 16, .vm_capacity = 16, .slice_capacity = 2}, random_, arena_);
  fastpath::SliceWriter slice_{tables_, SliceId{0}, fastpath::TestFlow::GetPrefix(SliceId{0})};
  wire::LinkSet links_{{wire::MakePeerId(config.id, 0), 1, config.cluster_keys},
                       random_.Fork(),
                       *this,
                       *this,
                       *this};
  wire::RouteAnnouncer announcer_{links_, {}};
  PeerLinks peers_{links_};
  MapSource maps_{config.id, peers_, 1s};

 public:
  DataPath path{config, 1, 0, {tables_, this}, announcer_, maps_, *this, *this, *this};
  fastpath::TestSessions sessions{path.sessions()};
};

}  // namespace shardnat::shard
