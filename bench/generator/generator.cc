#include "bench/generator/generator.h"

#include <array>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/status.h"
#include "bench/generator/wire_connectors.h"
#include "os/clock.h"
#include "os/scheduling.h"

namespace shardnat::bench {
namespace {

constexpr Duration kStartDelay = 5ms;
constexpr Duration kDrainDuration = 30ms;  // A packet that arrives later is lost.
constexpr Duration kIdleSleep = 100us;

}  // namespace

// Polls without sleeping during a trial. Between trials it only runs the host agents' timers.
class Generator::Lane {
 public:
  Lane(const GeneratorSettings& settings, uint32_t index, Port& inside, Port& outside)
      : cpu_(settings.lane_cpus[index]) {
    const Population population(settings.lane_cpus.size(), settings.host_count);
    ends_[ToNumber(Side::kInside)].connector =
        settings.vxlan_endpoint ? MakeVxlanConnector(inside, *settings.vxlan_endpoint)
                                : MakeHostsConnector(settings.fabric, population, index, inside);
    ends_[ToNumber(Side::kOutside)].connector = MakePlainConnector(outside);
    for (const Side side : {Side::kInside, Side::kOutside}) {
      End& end = ends_[ToNumber(side)];
      end.source = std::make_unique<TrafficSource>(side, population, index,
                                                   settings.long_flow_count, *end.connector);
      end.connector->SetReceiver([&end](Ipv4Address vm_address, Bytes packet) {
        end.source->ReceivePacket(os::ReadClock(), vm_address, packet);
      });
    }
  }

  void StartTrial(const Trial& trial) {
    const std::lock_guard lock(mutex_);
    for (const End& end : ends_) end.source->StartTrial(trial);
    if (thread_.joinable()) return;
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      SHARDNAT_CHECK(os::PinThreadToCpu(cpu_).ok());
      while (!stop_token.stop_requested()) {
        RunUntilIdle();
        std::this_thread::sleep_for(kIdleSleep);
      }
    });
  }

  void AddResultsTo(TrialResult& total) {
    const std::lock_guard lock(mutex_);
    for (const End& end : ends_) total.AddResult(end.source->GetResult());
  }

 private:
  struct End {
    std::unique_ptr<Connector> connector;
    std::unique_ptr<TrafficSource> source;
  };

  void RunUntilIdle() {
    const std::lock_guard lock(mutex_);
    Time now;
    do {
      for (const End& end : ends_) {
        now = os::ReadClock();
        end.source->SendPackets(now);
        end.connector->ExchangePackets();
      }
    } while (now < ends_.front().source->GetTrial().end_time + kDrainDuration);
  }

  const int cpu_;
  std::array<End, 2> ends_;  // By Side.
  std::mutex mutex_;
  std::jthread thread_;
};

Generator::Generator(Switch network_switch) : switch_(std::move(network_switch)) {}
Generator::~Generator() = default;

absl::StatusOr<std::unique_ptr<Generator>> Generator::Start(const GeneratorSettings& settings) {
  const auto lane_count = static_cast<uint32_t>(settings.lane_cpus.size());
  if (lane_count == 0 || lane_count > kMaxLaneCount || settings.host_count % lane_count != 0 ||
      settings.long_flow_count % lane_count != 0) {
    return MakeInvalidArgument("the lane count {} must be 1 to {} and divide {} hosts and {} flows",
                               lane_count, kMaxLaneCount, settings.host_count,
                               settings.long_flow_count);
  }
  // The hosts' ports come first, and then the servers'.
  ASSIGN_OR_RETURN(Switch network_switch, Switch::Create(2 * lane_count));
  std::unique_ptr<Generator> generator(new Generator(std::move(network_switch)));
  RETURN_IF_ERROR(generator->AddLaneRoutes(settings));
  for (uint32_t index = 0; index < lane_count; ++index) {
    generator->lanes_.push_back(
        std::make_unique<Lane>(settings, index, generator->switch_.GetPort(index),
                               generator->switch_.GetPort(lane_count + index)));
  }
  return generator;
}

absl::Status Generator::AddLaneRoutes(const GeneratorSettings& settings) {
  const auto lane_count = static_cast<uint8_t>(settings.lane_cpus.size());
  RETURN_IF_ERROR(switch_.AddRoute(
      {.base = GetHostAddress(0), .address_count = settings.host_count, .port_count = lane_count}));
  RETURN_IF_ERROR(
      switch_.AddRoute({.base = kServerPrefix.base,
                        .address_count = static_cast<uint32_t>(kServerPrefix.GetAddressCount()),
                        .first_port = lane_count,
                        .port_shift = kServerBitsPerLane,
                        .port_count = lane_count}));
  return absl::OkStatus();
}

TrialResult Generator::RunTrial(Trial load, Duration duration) {
  const auto lane_count = static_cast<double>(lanes_.size());
  load.start_time = os::ReadClock() + kStartDelay;
  load.end_time = load.start_time + duration;
  load.data_rate /= 2 * lane_count;
  load.open_rate /= lane_count;
  load.short_flow_rate /= lane_count;
  for (const auto& lane : lanes_) lane->StartTrial(load);
  std::this_thread::sleep_for(load.end_time + kDrainDuration - os::ReadClock());
  TrialResult result;
  for (const auto& lane : lanes_) lane->AddResultsTo(result);
  return result;
}

}  // namespace shardnat::bench
