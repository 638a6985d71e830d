// Feeds the host's close rule arbitrary segments. It may report a close only with evidence for one,
// and must let every RST through.

#include <set>

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "host/datapath/tcp_connection.h"

namespace shardnat::fuzz {
namespace {

using host::TcpSegment;
namespace tcp = packet::tcp;

// What the segments of one direction have shown.
struct SenderHistory {
  void RecordSegment(const TcpSegment& segment) {
    if (segment.HasFlag(tcp::kRst)) return resets.push_back(segment);
    has_sent_syn |= segment.HasFlag(tcp::kSyn);
    if (segment.HasFlag(tcp::kAck)) acks.insert(segment.ack);
    if (segment.HasFlag(tcp::kFin)) fin_ends.insert(segment.sequence_end);
    if (segment.HasFlag(tcp::kSyn)) ends.insert(segment.sequence + 1);
    ends.insert(segment.sequence_end);
  }
  bool IsFinAckedBy(const SenderHistory& peer) const {
    return std::ranges::any_of(fin_ends, [&](uint32_t end) { return peer.acks.contains(end); });
  }

  std::vector<TcpSegment> resets;
  std::set<uint32_t> acks;
  std::set<uint32_t> ends;
  std::set<uint32_t> fin_ends;
  bool has_sent_syn = false;
};

bool HasEvidenceOfClose(const SenderHistory& vm, const SenderHistory& remote) {
  const auto may_be_accepted = [&](const TcpSegment& reset) {
    return (vm.has_sent_syn && reset.HasFlag(tcp::kAck)) || vm.acks.contains(reset.sequence) ||
           remote.ends.contains(reset.sequence) || remote.fin_ends.contains(reset.sequence + 1);
  };
  return !vm.resets.empty() || std::ranges::any_of(remote.resets, may_be_accepted) ||
         (vm.IsFinAckedBy(remote) && remote.IsFinAckedBy(vm));
}

// The numbers are near 0, where they wrap around, unless `shift` spreads them.
TcpSegment TakeSegment(FuzzInput& input, int shift) {
  const auto take_number = [&] {
    return static_cast<uint32_t>(input.TakeNumber<int8_t>()) << shift;
  };
  TcpSegment segment{.sequence = take_number(), .ack = take_number()};
  segment.flags = input.TakeNumber<uint8_t>() & (tcp::kSyn | tcp::kAck | tcp::kFin | tcp::kRst);
  segment.window = input.TakeNumber<uint8_t>() % 2;
  segment.sequence_end = segment.sequence + input.TakeNumber<uint8_t>() +
                         segment.HasFlag(tcp::kSyn) + segment.HasFlag(tcp::kFin);
  return segment;
}

void RunInput(FuzzInput input) {
  host::TcpConnection connection;
  SenderHistory vm;
  SenderHistory remote;
  while (!input.IsEmpty()) {
    const auto choices = input.TakeNumber<uint8_t>();
    const bool is_outbound = (choices & 1) != 0;
    const bool is_after_pause = (choices & 2) != 0;
    const bool is_copy = (choices & 4) != 0;
    const bool follows_probe = (choices & 8) != 0;
    const TcpSegment segment = TakeSegment(input, /*shift=*/(choices >> 6) * 8);
    (is_outbound ? vm : remote).RecordSegment(segment);
    if (!is_outbound) {
      SHARDNAT_CHECK(connection.TrackInbound(segment, is_copy, is_after_pause) ||
                     !segment.HasFlag(tcp::kRst) || segment.HasFlag(tcp::kSyn));
    } else if (segment.IsInitialSyn()) {
      connection.TrackSyn(segment);
      SHARDNAT_CHECK(connection.GetPhase() != host::FlowPhase::kClosed);
    } else {
      if (follows_probe) connection.TrackVmProbe();
      if (!follows_probe || !connection.TrackVmAnswer(segment)) {
        connection.TrackOutbound(segment, is_after_pause);
      }
    }
    SHARDNAT_CHECK(!connection.IsClosed() || HasEvidenceOfClose(vm, remote));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
