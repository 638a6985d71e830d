#include "server/node_server.h"

#include "os/clock.h"
#include "os/scheduling.h"
#include "server/signals.h"

namespace shardnat::server {
namespace {

constexpr Duration kWorkerCallTimeout = 500ms;
constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kShutdownPollInterval = 20ms;

// The log's writer is the first thread of the process.
EventLog BlockSignalsAndOpenLog(const std::string& node_name) {
  BlockSignals();
  return EventLog(node_name);
}

}  // namespace

NodeServer::NodeServer(config::Source source, const config::NodeSettings& settings)
    : source_(std::move(source)),
      settings_(settings),
      event_log_(BlockSignalsAndOpenLog(settings.name)) {
  event_log_.SetMinimumSeverity(settings.log_level);
  // Every later thread inherits this. On a worker's CPU it would delay packets, and a stall of that
  // one virtual CPU would silence both the worker and the heartbeat thread.
  constexpr int kMinOtherCpuCount = 2;
  os::ExcludeThreadFromCpus(settings.process.cpus, kMinOtherCpuCount).IgnoreError();
  // A service manager may forbid this, and its control group takes precedence anyway.
  os::SetSessionNice(getpid(), settings.process.nice).IgnoreError();
  if (const absl::Status status = os::SetThreadNice(settings.process.nice); !status.ok()) {
    event_log_.ReportEvent(
        {Event::Severity::kWarning, "priority_not_set",
         fmt::format("{}; without CAP_SYS_NICE a busy machine can delay heartbeats",
                     std::string(status.message()))});
  }
}

absl::StatusOr<CounterMap> NodeServer::GetIoCounters() {
  CounterMap total;
  for (int index = 0; index < GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(CallWorker(index, [&](Time) { workers_[index]->AddDropCounters(total); }));
  }
  RETURN_IF_ERROR(AddDeviceDropCounters(total));
  return total;
}

config::SharedSettings NodeServer::GetSharedSettings() {
  const std::lock_guard lock(shared_settings_mutex_);
  return shared_settings_;
}

absl::Status NodeServer::Reload() {
  const std::lock_guard lock(reload_mutex_);
  const absl::StatusOr<config::NodeSettings> settings = ApplyConfig(source_);
  if (!settings.ok()) {
    event_log_.ReportEvent(
        {Event::Severity::kError, "reload_failed", std::string(settings.status().message())});
    return settings.status();
  }
  {
    const std::lock_guard settings_lock(shared_settings_mutex_);
    shared_settings_ = settings->shared;
  }
  event_log_.SetMinimumSeverity(settings->log_level);
  event_log_.ReportEvent({Event::Severity::kInfo, "reloaded", "applied " + source_.path.string()});
  return absl::OkStatus();
}

absl::Status NodeServer::Run() {
  event_log_.ReportEvent(
      {Event::Severity::kInfo, "started",
       fmt::format("listen {}, workers {}", ToString(settings_.listen), GetWorkerCount())});
  while (GetFatalError().ok()) {
    RunMaintenance();
    const Signal signal = WaitForSignal(kMaintenanceInterval);
    if (signal == Signal::kTerminate) break;
    if (signal == Signal::kReload) Reload().IgnoreError();  // It logs its error.
  }
  const absl::Status shutdown_status = RunShutdown();
  RETURN_IF_ERROR(GetFatalError());
  RETURN_IF_ERROR(shutdown_status);
  event_log_.ReportEvent({Event::Severity::kInfo, "stopped", "the shutdown is complete"});
  return absl::OkStatus();
}

absl::Status NodeServer::RunShutdown() {
  event_log_.ReportEvent({Event::Severity::kInfo, "stopping", "shutting down"});
  RETURN_IF_ERROR(BeginShutdown());
  const Time start_time = os::ReadClock();
  while (true) {
    RunMaintenance();
    const Duration elapsed = os::ReadClock() - start_time;
    if (ContinueShutdown(elapsed)) return absl::OkStatus();
    if (elapsed >= settings_.process.shutdown_timeout) {
      return MakeError(absl::StatusCode::kDeadlineExceeded,
                       "no other node took over within process.shutdown_timeout ({})",
                       FormatDuration(settings_.process.shutdown_timeout));
    }
    if (WaitForSignal(kShutdownPollInterval) == Signal::kTerminate) {
      return absl::CancelledError("a second signal interrupted the graceful shutdown");
    }
  }
}

absl::StatusOr<Worker*> NodeServer::AddWorker(int socket_count) {
  const int index = GetWorkerCount();
  std::vector<Endpoint> endpoints(socket_count, settings_.listen);
  for (int socket = 0; socket < socket_count && settings_.listen.port != 0; ++socket) {
    endpoints[socket] =
        GetWorkerEndpoint(settings_.listen, index, static_cast<SocketIndex>(socket));
  }
  ASSIGN_OR_RETURN(auto transport,
                   io::UdpTransport::Open(endpoints, settings_.socket_buffer_bytes));
  return AddWorker(std::move(transport));
}

absl::StatusOr<Worker*> NodeServer::AddWorker(std::unique_ptr<io::UdpTransport> transport) {
  const int index = GetWorkerCount();
  ASSIGN_OR_RETURN(auto worker, Worker::Create(index, std::move(transport)));
  if (index == 0 && worker->GetSocketBufferBytes() < settings_.socket_buffer_bytes) {
    event_log_.ReportEvent(
        {Event::Severity::kWarning, "socket_buffer_limited",
         fmt::format("underlay.socket_buffer_bytes is {}, but the kernel granted {}, so bursts "
                     "will be dropped; raise net.core.rmem_max and net.core.wmem_max",
                     settings_.socket_buffer_bytes, worker->GetSocketBufferBytes())});
  }
  return workers_.emplace_back(std::move(worker)).get();
}

absl::Status NodeServer::CallWorker(int index, const io::Mailbox::Task& task) {
  return GetWorker(index).GetMailbox().Call(task, kWorkerCallTimeout);
}

void NodeServer::StopWorkers() {
  for (const std::unique_ptr<Worker>& worker : workers_) worker->Stop();
}

void NodeServer::ReportFatalError(const absl::Status& error) {
  const std::lock_guard lock(error_mutex_);
  fatal_error_.Update(error);
}

absl::Status NodeServer::GetFatalError() {
  const std::lock_guard lock(error_mutex_);
  return fatal_error_;
}

}  // namespace shardnat::server
