#include "bench/generator/generator.h"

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
class Generator::SourceThread {
 public:
  SourceThread(Side side, const Population& population, uint32_t lane, uint32_t long_flow_count,
               std::unique_ptr<Connector> connector)
      : connector_(std::move(connector)),
        source_(side, population, lane, long_flow_count, *connector_) {
    connector_->SetReceiver([this](Ipv4Address vm_address, Bytes packet) {
      source_.ReceivePacket(os::ReadClock(), vm_address, packet);
    });
  }

  void StartThread(int cpu) {
    thread_ = std::jthread([this, cpu](const std::stop_token& stop_token) {
      SHARDNAT_CHECK(os::PinThreadToCpu(cpu).ok());
      while (!stop_token.stop_requested()) {
        RunUntilIdle();
        std::this_thread::sleep_for(kIdleSleep);
      }
    });
  }

  void StartTrial(const Trial& trial) {
    const std::lock_guard lock(mutex_);
    source_.StartTrial(trial);
  }

  TrialResult GetResult() {
    const std::lock_guard lock(mutex_);
    return source_.GetResult();
  }

 private:
  void RunUntilIdle() {
    const std::lock_guard lock(mutex_);
    Time now;
    do {
      now = os::ReadClock();
      source_.SendPackets(now);
      connector_->ExchangePackets();
    } while (now < source_.GetTrial().end_time + kDrainDuration);
  }

  std::unique_ptr<Connector> connector_;
  TrafficSource source_;
  std::mutex mutex_;
  std::jthread thread_;
};

Generator::Generator() = default;
Generator::~Generator() = default;

absl::StatusOr<std::unique_ptr<Generator>> Generator::Start(const GeneratorSettings& settings) {
  const auto lane_count = static_cast<uint32_t>(settings.cpus.size() / 2);
  if (lane_count == 0 || lane_count > kMaxLaneCount || settings.host_count % lane_count != 0 ||
      settings.long_flow_count % lane_count != 0) {
    return MakeInvalidArgument("the lane count {} must be 1 to {} and divide {} hosts and {} flows",
                               lane_count, kMaxLaneCount, settings.host_count,
                               settings.long_flow_count);
  }
  std::unique_ptr<Generator> generator(new Generator());
  ASSIGN_OR_RETURN(generator->inside_, Wire::Open("inside", lane_count, kHostPrefix));
  ASSIGN_OR_RETURN(generator->outside_, Wire::Open("outside", lane_count, kServerPrefix));
  const Population population(lane_count, settings.host_count);
  for (uint32_t lane = 0; lane < lane_count; ++lane) {
    for (const Side side : {Side::kInside, Side::kOutside}) {
      ASSIGN_OR_RETURN(auto connector, generator->OpenConnector(settings, population, side, lane));
      generator->threads_.push_back(std::make_unique<SourceThread>(
          side, population, lane, settings.long_flow_count, std::move(connector)));
    }
  }
  for (size_t index = 0; index < generator->threads_.size(); ++index) {
    generator->threads_[index]->StartThread(settings.cpus[index]);
  }
  return generator;
}

absl::StatusOr<std::unique_ptr<Connector>> Generator::OpenConnector(
    const GeneratorSettings& settings, const Population& population, Side side, uint32_t lane) {
  if (side == Side::kOutside) return MakePlainConnector(outside_->GetQueue(lane));
  if (settings.attachment == Attachment::kVxlan) {
    return MakeVxlanConnector(inside_->GetQueue(lane), settings.vxlan_endpoint);
  }
  return MakeHostsConnector(settings.fabric, population, lane, inside_->GetQueue(lane));
}

TrialResult Generator::RunTrial(Trial load, Duration duration) {
  const auto thread_count = static_cast<double>(threads_.size());
  load.start_time = os::ReadClock() + kStartDelay;
  load.end_time = load.start_time + duration;
  load.data_rate /= thread_count;
  load.open_rate /= thread_count / 2;
  load.short_flow_rate /= thread_count / 2;
  for (const auto& thread : threads_) thread->StartTrial(load);
  std::this_thread::sleep_for(load.end_time + kDrainDuration - os::ReadClock());
  TrialResult result;
  for (const auto& thread : threads_) result.AddResult(thread->GetResult());
  return result;
}

}  // namespace shardnat::bench
