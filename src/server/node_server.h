#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "absl/debugging/leak_check.h"
#include "config/node_config.h"
#include "server/event_log.h"
#include "server/worker.h"

namespace shardnat::server {

// The threads, signals, log and reload that every kind of node has. Public methods are thread-safe.
// Construct it before any other thread: see BlockSignals().
class NodeServer {
 public:
  virtual ~NodeServer() = default;

  int GetWorkerCount() const { return static_cast<int>(workers_.size()); }
  // The drops of all sockets and devices, by reason.
  absl::StatusOr<CounterMap> GetIoCounters();
  std::vector<LoggedEvent> GetRecentEvents() const { return event_log_.GetRecentEvents(); }
  EventSink& GetEventSink() { return event_log_; }
  // As of the last successful Reload().
  config::SharedSettings GetSharedSettings();

  // Reads the configuration again, and applies all of it or, after an error, none of it.
  absl::Status Reload();

  // Serves SIGHUP until SIGTERM or SIGINT, and then shuts down gracefully. A second signal or
  // process.shutdown_timeout ends the shutdown early with an error. Workers run until destruction.
  absl::Status Run();

 protected:
  NodeServer(config::Source source, const config::NodeSettings& settings);

  // Adds a worker with the first `socket_count` sockets of its index.
  absl::StatusOr<Worker*> AddWorker(int socket_count);
  absl::StatusOr<Worker*> AddWorker(std::unique_ptr<io::UdpTransport> transport);
  Worker& GetWorker(int index) { return *workers_.at(index); }
  absl::Status CallWorker(int index, const io::Mailbox::Task& task);
  // A derived class's destructor must call it before anything that the workers use is destroyed.
  void StopWorkers();
  // Makes Run() shut down and return `error`.
  void ReportFatalError(const absl::Status& error);

  // Loads and applies the configuration, and returns its common part. Calls are serialized.
  virtual absl::StatusOr<config::NodeSettings> ApplyConfig(const config::Source& source) = 0;
  // Adds the drops that the kernel counts for a whole device. Called on any thread.
  virtual absl::Status AddDeviceDropCounters(CounterMap& /*total*/) const {
    return absl::OkStatus();
  }
  // Run() calls these three on its own thread; the first and last periodically.
  virtual void RunMaintenance() {}
  virtual absl::Status BeginShutdown() { return absl::OkStatus(); }
  // Returns whether the process can exit without loss.
  virtual bool ContinueShutdown(Duration /*shutdown_duration*/) { return true; }

 private:
  absl::Status GetFatalError();
  absl::Status RunShutdown();

  const config::Source source_;
  const config::NodeSettings settings_;
  EventLog event_log_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::mutex reload_mutex_;
  std::mutex shared_settings_mutex_;
  config::SharedSettings shared_settings_ = settings_.shared;
  std::mutex error_mutex_;
  absl::Status fatal_error_;
};

// A NodeServer whose workers each drive one Core.
template <typename Core, typename Config>
class CoreServer : public NodeServer {
 public:
  // The configuration at the start. Reload() does not change it.
  const Config& GetConfig() const { return config_; }

  // Runs `function` on the thread of worker `index` and waits for it: see io::Mailbox::Call().
  absl::Status RunOnWorker(int index, const std::function<void(Core&, Time now)>& function) {
    return CallWorker(index, [&](Time now) { function(*cores_[index], now); });
  }

 protected:
  CoreServer(config::Source source, const Config& config)
      : NodeServer(std::move(source), config.node),
        config_(config),
        cores_(config.node.worker_count) {}

  absl::Status StartWorker(int index, std::unique_ptr<Core> core) {
    cores_[index] = std::move(core);
    return GetWorker(index).Start(*cores_[index], config_.node.process);
  }

  // After StopWorkers().
  void DestroyCores() { cores_.clear(); }
  // Likewise, but no destructor runs, so the cores' shared memory stays as after a SIGKILL.
  void AbandonCores() {
    for (std::unique_ptr<Core>& core : cores_) absl::IgnoreLeak(core.release());
  }

  // Only for the thread of worker `index`.
  Core& GetCore(int index) { return *cores_[index]; }

  // Queues `function` for every worker, so that a stalled worker applies it late instead of never.
  absl::Status PostToWorkers(const std::function<void(Core&, Time now)>& function) {
    absl::Status status;
    for (int index = 0; index < GetWorkerCount(); ++index) {
      status.Update(GetWorker(index).GetMailbox().Post(
          [this, index, function](Time now) { function(*cores_[index], now); }));
    }
    return status;
  }

 private:
  const Config config_;
  std::vector<std::unique_ptr<Core>> cores_;
};

}  // namespace shardnat::server
