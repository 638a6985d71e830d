// Runs the close rule between two small TCP stacks, whose sockets are the truth.

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "host/datapath/flow_entry.h"

namespace shardnat::host {
namespace {

using packet::IsAfter;
using packet::tcp::kAck;
using packet::tcp::kFin;
using packet::tcp::kRst;
using packet::tcp::kSyn;

constexpr int kTickMs = 67;

// An established socket that follows RFC 9293 and RFC 5961, with delayed ACKs. Like Linux, it also
// accepts a RST at a FIN.
class Socket {
 public:
  Socket(uint32_t send_start, uint32_t receive_start)
      : unacked_(send_start), send_end_(send_start), receive_next_(receive_start) {}

  bool IsOpen() const {
    return !is_reset_ && !(has_fin_ && unacked_ == send_end_ && has_peer_fin_);
  }
  uint32_t receive_next() const { return receive_next_; }
  std::vector<TcpSegment> TakeOutput() { return std::exchange(output_, {}); }

  void Write(uint32_t size, bool has_fin) {
    if (!IsOpen() || has_fin_) return;
    has_fin_ = has_fin;
    const uint32_t start = std::exchange(send_end_, send_end_ + size + has_fin);
    Send(start, send_end_);
  }
  void Abort() {
    if (IsOpen()) output_.push_back({send_end_, send_end_, receive_next_, 0, kRst | kAck});
    is_reset_ = true;
  }
  void RunTimers() {
    if (IsOpen() && (owes_ack_ || unacked_ != send_end_)) Send(unacked_, send_end_);
  }

  void Receive(const TcpSegment& segment) {
    if (segment.HasFlag(kRst)) {
      const bool is_at_fin = has_peer_fin_ && segment.sequence + 1 == receive_next_;
      if (!IsOpen() || (segment.sequence - receive_next_ > kWindow && !is_at_fin)) return;
      is_reset_ = is_at_fin || segment.sequence == receive_next_;
      if (!is_reset_) Send(send_end_, send_end_);
      return;
    }
    if (is_reset_) return output_.push_back({segment.ack, segment.ack, 0, 0, kRst});
    if (packet::IsInRange(segment.ack, unacked_, send_end_)) unacked_ = segment.ack;
    if (segment.IsEmpty()) return;
    const bool is_in_order = segment.sequence == receive_next_ && queue_.empty();
    if (segment.sequence_end - receive_next_ - 1 < kWindow) queue_.push_back(segment);
    for (size_t pass = 0; pass < queue_.size(); ++pass) {
      for (const TcpSegment& queued : queue_) {
        if (IsAfter(queued.sequence, receive_next_) ||
            !IsAfter(queued.sequence_end, receive_next_)) {
          continue;
        }
        receive_next_ = queued.sequence_end;
        has_peer_fin_ = queued.HasFlag(kFin);
      }
    }
    std::erase_if(queue_,
                  [&](const auto& old) { return !IsAfter(old.sequence_end, receive_next_); });
    owes_ack_ = true;
    if (!is_in_order || has_peer_fin_) Send(send_end_, send_end_);
  }

 private:
  static constexpr uint32_t kWindow = 1 << 20;

  void Send(uint32_t start, uint32_t end) {
    const uint8_t flags = has_fin_ && start != end ? kAck | kFin : kAck;
    output_.push_back({start, end, receive_next_, 0, flags});
    owes_ack_ = false;
  }

  uint32_t unacked_;
  uint32_t send_end_;
  uint32_t receive_next_;
  bool has_fin_ = false;
  bool has_peer_fin_ = false;
  bool is_reset_ = false;
  bool owes_ack_ = false;
  std::vector<TcpSegment> queue_;
  std::vector<TcpSegment> output_;
};

struct Outcome {
  bool is_closed = false;  // By the rule.
  bool is_vm_open = false;
  bool is_server_open = false;
};

// One connection, whose endpoints act at random for 100 ms. The host's entry is read once the
// network, which has lost `loss_percent` until then, is quiet.
Outcome RunConnection(uint64_t seed, uint64_t loss_percent, bool has_stale_segments) {
  enum Receiver : uint8_t { kHostFromVm, kHostFromServer, kServer };
  Random random(seed);
  const auto vm_start = static_cast<uint32_t>(seed % 2 == 0 ? random() : -random.DrawBelow(3000));
  const auto server_start = static_cast<uint32_t>(random());
  const FlowId id{.protocol = packet::Protocol::kTcp};
  FlowEntry entry = MakeFlowEntry(id, {0, 1});
  entry.TrackOutbound({id, {vm_start - 1, vm_start, 0, 0, kSyn}}, {});
  entry.TrackInbound({id, {server_start - 1, server_start, vm_start, 0, kSyn | kAck}}, 0);
  entry.TrackOutbound({id, {vm_start, vm_start, server_start, 0, kAck}}, {});

  Socket vm(vm_start, server_start);
  Socket server(server_start, vm_start);
  std::multimap<int, std::pair<Receiver, TcpSegment>> in_flight;
  const int vm_queue_delay_ms = static_cast<int>(random.DrawBelow(20));
  const uint64_t max_jitter_ms = random.DrawBelow(20);
  for (int now_ms = 0; now_ms < 6000; now_ms += now_ms < 200 ? 1 : 10) {
    const auto transmit = [&](Receiver receiver, const TcpSegment& segment) {
      for (int count = random.DrawBelow(20) == 0 ? 2 : 1; count > 0; --count) {
        if (now_ms < 2000 && random.DrawBelow(100) < loss_percent) continue;
        in_flight.insert({now_ms + 1 + static_cast<int>(random.DrawBelow(max_jitter_ms + 1)),
                          {receiver, segment}});
      }
    };
    for (Socket* socket : {&vm, &server}) {
      const uint64_t draw = now_ms < 100 ? random.DrawBelow(400) : 400;
      if (draw < 80) socket->Write(1 + random.DrawBelow(1400), /*has_fin=*/false);
      if (draw >= 80 && draw < 84) socket->Write(draw % 2 * 100, /*has_fin=*/true);
      if (draw == 84) socket->Abort();
      if (now_ms % 200 == 0) socket->RunTimers();
    }
    if (has_stale_segments && now_ms < 100 && random.DrawBelow(20) == 0) {
      // A firewall resets an earlier ACK, and a stale socket behind a NAT in the VM aborts.
      const uint32_t sequence = vm.receive_next() - random.DrawBelow(2) * random.DrawBelow(2000);
      in_flight.insert({now_ms + 5, {kHostFromServer, {sequence, sequence, 0, 0, kRst}}});
      const uint32_t far = vm_start + (1 << 26) + random.DrawBelow(1U << 31);
      for (const uint8_t flags : {kAck, uint8_t{kFin | kAck}, uint8_t{kRst | kAck}, kRst}) {
        entry.TrackOutbound({id, {far, far, server_start + (1 << 28), 0, flags}},
                            {static_cast<uint32_t>(now_ms / kTickMs)});
      }
    }
    while (!in_flight.empty() && in_flight.begin()->first <= now_ms) {
      const auto [receiver, segment] = in_flight.extract(in_flight.begin()).mapped();
      const tunnel::CoarseTime tick = now_ms / kTickMs;
      if (receiver == kServer) {
        server.Receive(segment);
      } else if (receiver == kHostFromServer) {
        if (entry.TrackInbound({id, segment}, tick)) vm.Receive(segment);
      } else {
        entry.TrackOutbound({id, segment}, {tick});
        transmit(kServer, segment);
      }
    }
    for (const TcpSegment& segment : vm.TakeOutput()) {
      in_flight.insert({now_ms + vm_queue_delay_ms, {kHostFromVm, segment}});
    }
    for (const TcpSegment& segment : server.TakeOutput()) transmit(kHostFromServer, segment);
  }
  return {entry.GetPhase() == FlowPhase::kClosed, vm.IsOpen(), server.IsOpen()};
}

TEST(CloseRulePropertyTest, ClosesNoLiveConnectionAndMissesFewCloses) {
  int live_count = 0;
  int closed_count = 0;
  int missed_count = 0;
  for (uint64_t seed = 0; seed < 30'000; ++seed) {
    const Outcome outcome = RunConnection(seed, seed / 2 % 3 * 10, seed / 6 % 2 == 0);
    if (outcome.is_vm_open && outcome.is_server_open) {
      ++live_count;
      EXPECT_FALSE(outcome.is_closed) << "seed " << seed;
    } else if (!outcome.is_vm_open) {
      ++closed_count;
      missed_count += !outcome.is_closed;
    }
  }
  EXPECT_GT(live_count, 3000);
  EXPECT_GT(closed_count, 3000);
  // An ACK can hide a RST behind duplicates, and the RST that answers that ACK can be lost.
  EXPECT_LE(missed_count, closed_count / 10'000);
}

}  // namespace
}  // namespace shardnat::host
