// The programs of the RedirectMonitor.
//
// The tracepoints fire for every XDP program of the machine, and a program without a GPL license
// cannot read their devices. But a driver's poll runs one program and then flushes its redirects on
// the same CPU, so an event concerns the node if that CPU has pending redirects.

#include <cerrno>

#include "bpf/interface_state.h"
#include "bpf/program_support.h"

SHARDNAT_BPF_MAP(interface_states, BPF_MAP_TYPE_PERCPU_ARRAY, sizeof(uint32_t),
                 sizeof(shardnat::bpf::InterfaceState), 0);

namespace shardnat::bpf {
namespace {

// Whether the next frame would fail too. A full ring or an oversized frame says nothing about that.
bool IsLastingError(uint32_t error) {
  return error == ENXIO || error == EOPNOTSUPP || error == ENETDOWN || error == EINVAL;
}

// Each retry can lose the frames of one poll and move slices, so repeated failures double the
// delay.
void SuspendRedirects(InterfaceState& state, uint32_t error) {
  constexpr uint64_t kMinDelayNs = 4'000'000'000;
  constexpr uint64_t kMaxDelayNs = 128 * kMinDelayNs;
  const uint64_t now_ns = ReadClockNs();
  if (now_ns < state.retry_time_ns) return;
  const bool is_repeated = state.retry_time_ns != 0 && now_ns - state.retry_time_ns < kMaxDelayNs;
  if (!is_repeated) {
    state.retry_delay_ns = kMinDelayNs;
  } else if (state.retry_delay_ns < kMaxDelayNs) {
    state.retry_delay_ns *= 2;
  }
  state.retry_time_ns = now_ns + state.retry_delay_ns;
  state.redirect_error = error;
  state.failed_target_index = state.last_target_index;
}

// `result` is 0 or a negated errno.
int RecordRedirects(uint32_t sent_count, uint32_t dropped_count, uint32_t result) {
  auto* state = FindValue<InterfaceState>(&interface_states, uint32_t{0});
  if (state == nullptr || state->pending_redirect_count == 0) return 0;
  const uint32_t pending_count = state->pending_redirect_count;
  const uint32_t frame_count = sent_count + dropped_count;
  state->pending_redirect_count = pending_count > frame_count ? pending_count - frame_count : 0;
  state->dropped_redirect_count += dropped_count;
  if (IsLastingError(-result)) SuspendRedirects(*state, -result);
  return 0;
}

}  // namespace

// The arguments are from_dev, to_dev, sent, drops and err.
extern "C" __attribute__((section("raw_tp/xdp_devmap_xmit"), used)) int shardnat_flush(
    const uint64_t* arguments) {
  return RecordRedirects(arguments[2], arguments[3], arguments[4]);
}

// The first arguments are dev, xdp, tgt and err.
extern "C" __attribute__((section("raw_tp/xdp_redirect_err"), used)) int shardnat_error(
    const uint64_t* arguments) {
  return RecordRedirects(/*sent_count=*/0, /*dropped_count=*/1, arguments[3]);
}

}  // namespace shardnat::bpf
