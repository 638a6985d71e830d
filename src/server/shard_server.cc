#include "server/shard_server.h"

#include <csignal>
#include <future>

#include "config/timing_rules.h"
#include "io/network_interface.h"
#include "os/clock.h"
#include "server/bgp_session_check.h"
#include "server/machine_id.h"
#include "server/signals.h"
#include "server/uplink_prober.h"
#include "shard/measurement_requests.h"
#include "shard/uplink_monitor.h"
#include "store/actions.h"
#include "store/queries.h"
#include "store/seed.h"

namespace shardnat::server {
namespace {

constexpr Duration kStoreTimeout = 3s;
constexpr Duration kRegistrationRetryDelay = 200ms;
// A process that has tables waits only this long for etcd.
constexpr Duration kResumptionStoreTimeout = 400ms;
// A crash within this time after the start may be caused by the previous process's tables.
constexpr Duration kCrashAttributionPeriod = 60s;

std::unique_ptr<TableDirectory> OpenTableDirectory(const config::NodeSettings& node,
                                                   EventSink& events) {
  auto directory = TableDirectory::Open(node.bpf_directory / node.name);
  if (directory.ok()) return *std::move(directory);
  events.ReportEvent({Event::Severity::kWarning, "tables_not_stored",
                      fmt::format("the next process will start empty: {}",
                                  std::string(directory.status().message()))});
  return std::make_unique<TableDirectory>();
}
shard::TableIdentity::Settings GetTableSettings(const config::ShardConfig& config) {
  const nat::Settings& nat = config.core.slice.nat;
  return {config.core.id,     static_cast<uint16_t>(config.node.worker_count),
          config.node.listen, config.prefix,
          nat.first_port,     nat.last_port};
}

store::ShardRegistration MakeRegistration(const config::ShardConfig& config) {
  store::ShardRegistration registration = {
      .id = config.core.id,
      .incarnation =
          static_cast<Incarnation>(std::chrono::system_clock::now().time_since_epoch() / 1us),
      .endpoint = config.node.listen,
      .worker_count = config.node.worker_count,
      .prefix = config.prefix,
      .failure_domain = config.failure_domain,
      .process_id = static_cast<uint32_t>(getpid()),
      .timing = config::GetPortTiming(config.core),
      .machine_id = ReadMachineId()};
  if (std::optional<Endpoint> admin = config.node.admin.listen) {
    if (admin->address == Ipv4Address()) admin->address = config.node.listen.address;
    registration.admin_address = ToString(*admin);
  }
  return registration;
}

bool IsPermanent(const absl::Status& status) {
  return absl::IsFailedPrecondition(status) || absl::IsInvalidArgument(status) ||
         absl::IsNotFound(status);
}

bool MayHoldOnlyCopy(const shard::HostedSliceStatus& status) {
  return status.replica.may_hold_last_copy && status.slice.session_count > 0;
}

// A shard sends tenants' packets through its own kernel, which would deliver those for any
// of the machine's addresses to a local socket.
shard::ShardConfig BlockAddresses(shard::ShardConfig config,
                                  const std::set<Ipv4Address>& addresses) {
  for (const Ipv4Address address : addresses) config.blocked_destinations.push_back({address});
  return config;
}

void RecordLogStart(const flowlog::FlowLog& log, bool has_predecessor, EventSink& events) {
  if (const absl::Status status = log.RecordRegistration(has_predecessor); !status.ok()) {
    events.ReportEvent({Event::Severity::kError, "flow_log_failed", status.ToString()});
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<ShardServer>> ShardServer::Start(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::ShardConfig config, config::LoadShardConfig(source));
  std::optional<RouteWatchdog> watchdog;
  if (config.core.slice_addresses) {
    ASSIGN_OR_RETURN(watchdog, SliceExporter::StartWatchdog(config));
  }
  std::unique_ptr<ShardServer> server(new ShardServer(source, config));
  server->watchdog_ = std::move(watchdog);
  RETURN_IF_ERROR(server->StartWorkers());
  return server;
}

absl::Status ShardServer::StartWorkers() {
  const config::ShardConfig& config = GetConfig();
  // Binding comes first: a second copy of a running shard must fail before it deposes the first.
  for (int index = 0; index < config.node.worker_count; ++index) {
    RETURN_IF_ERROR(AddWorker(kSocketsPerWorker).status());
  }
  table_directory_ = OpenTableDirectory(config.node, GetEventSink());
  ASSIGN_OR_RETURN(flow_log_,
                   flowlog::FlowLog::Start(
                       config.flow_log, config.core.id, GetWorkerCount(), GetEventSink(),
                       std::bind_front(&TableDirectory::MapQueueMemory, table_directory_.get())));
  ASSIGN_OR_RETURN(prefix_history_, PrefixHistory::Load(config.flow_log.directory));
  core_config_ = config.core;
  ASSIGN_OR_RETURN(local_addresses_, io::ListLocalAddresses());
  ASSIGN_OR_RETURN(etcd_, etcd::Client::Create(config.etcd, &GetEventSink()));
  etcd_->StartWatch([](const store::ClusterStatePointer&) {});
  auto fast_path = GetWorker(0).RunOnIdleCpu(config.node.process, [&] {
    return ShardFastPath::Load(config, table_directory_->GetNewPath());
  });
  identity_.settings = GetTableSettings(config);
  ASSIGN_OR_RETURN(const std::optional<shard::SavedShard> saved, FindNeededTables());
  ASSIGN_OR_RETURN(fast_path_, fast_path.get());
  ASSIGN_OR_RETURN(const store::ClusterStatePointer state,
                   saved ? ResumeIncarnation(*saved) : RegisterIncarnation());
  RecordPrefixUse(state);
  ASSIGN_OR_RETURN(adapted_timing_, config::AdaptTimingToPeers(*state, core_config_));
  if (!adapted_timing_.empty()) {
    GetEventSink().ReportEvent(
        {Event::Severity::kWarning, "timing_adapted", "running with " + adapted_timing_});
  }

  if (config.core.slice_addresses) {
    ASSIGN_OR_RETURN(
        slice_exporter_,
        SliceExporter::Start(config, /*keeps_routes=*/saved.has_value(), GetEventSink()));
  }
  RETURN_IF_ERROR(StartCores(state, saved ? &*saved : nullptr));
  watched_state_ = state;
  etcd_->StartWatch(
      [this, has_resumed = saved.has_value()](const store::ClusterStatePointer& new_state) {
        if (has_resumed && !new_state->seed_status.ok())
          return AbandonTables(new_state->seed_status);
        watched_state_ = new_state;
        for (StoreBridge& bridge : bridges_) bridge.PublishState(new_state);
      });
  etcd_->StartQuotaProbes();
  RETURN_IF_ERROR(StartUsageService());
  const auto handle_result =
      [this, monitor = shard::UplinkMonitor(), bgp_session = BgpSessionCheck()](
          absl::Status result, int /*answer_count*/, shard::ExtraPings extra_pings) mutable {
        if (watchdog_) watchdog_->SendHeartbeat();
        shard::BgpSession session;
        // Pings leave through the kernel, and so miss a driver that refuses XDP's frames.
        absl::Status program_status = fast_path_->GetRedirectStatus();
        // On the BGP fabric no router probes the shard, and no packet arrives without these two.
        if (slice_exporter_) {
          const Time now = os::ReadClock();
          session.status = bgp_session.CheckSession(now);
          if (session.status.ok()) session.silence = now - bgp_session.GetLastDataTime();
          program_status.Update(fast_path_->GetProgramStatus());
        }
        if (!program_status.ok()) {
          if (shard::UplinkMonitor::IsUsable(result)) result = program_status;
          extra_pings = {};
        }
        const absl::Status previous_status = monitor.status();
        if (monitor.RecordProbe(result, session, extra_pings)) {
          HandleUplinkChange(monitor, previous_status);
        }
        if (PollMeasurementRequests()) monitor.StartMeasurement();
        return monitor.GetExtraPingCount();
      };
  ASSIGN_OR_RETURN(
      uplink_prober_,
      StartUplinkProber(
          config.uplink, config.core.slice.nat.tunnel_mtu, shard::UplinkMonitor::kProbeInterval,
          /*timeout=*/1s, [address = config.prefix.base] { return address; }, handle_result));
  return absl::OkStatus();
}

absl::Status ShardServer::StartUsageService() {
  const config::ShardConfig& config = GetConfig();
  // Two processes of one incarnation must not write files of the same name.
  const uint64_t process_id = identity_.incarnation + (uint64_t{identity_.restart_count} << 48);
  usage_collector_.emplace(
      GetWorkerCount(),
      [this](int index, const auto& function) {
        return RunOnWorker(index,
                           [&](shard::ShardWorker& core, Time) { function(core.GetVmWriter()); });
      },
      table_directory_->TakePreviousUsage());
  ASSIGN_OR_RETURN(usage_, usage::UsageService::Start(
                               {config.usage, config.core.id, process_id, config.core.cluster_keys,
                                [this] { return watched_state_.load(); },
                                [this] { return usage_collector_->CollectCounts(); }},
                               config.node.listen, GetEventSink()));
  return absl::OkStatus();
}

absl::StatusOr<usage::UsageService*> ShardServer::GetUsageService() const {
  if (GetConfig().usage.directory.empty())
    return MakeFailedPrecondition("usage.directory is not set");
  return usage_.get();
}

absl::Status ShardServer::GetProgramStatus() const {
  absl::Status status = fast_path_->GetProgramStatus();
  status.Update(fast_path_->GetRedirectStatus());
  status.Update(fast_path_->GetInternetStatus());
  return status;
}

bool ShardServer::PollMeasurementRequests() {
  const bool is_requested = is_measurement_requested_.exchange(false);
  // A stalled worker must not delay the probes, nor have its mailbox filled.
  if (pending_poll_count_ > 0) return is_requested;
  pending_poll_count_ = GetWorkerCount();
  for (int index = 0; index < GetWorkerCount(); ++index) {
    GetWorker(index).GetMailbox().PostWithoutLimit([this, index](Time) {
      if (shard::IsUplinkMeasurementRequested(GetCore(index))) is_measurement_requested_ = true;
      --pending_poll_count_;
    });
  }
  return is_requested;
}

void ShardServer::HandleUplinkChange(const shard::UplinkMonitor& monitor,
                                     const absl::Status& previous_status) {
  if (const absl::Status status = monitor.status(); status != previous_status) {
    GetEventSink().ReportEvent(
        status.ok()
            ? Event{Event::Severity::kInfo, "uplink_up", "the uplink works again"}
            : Event{Event::Severity::kWarning, "uplink_down", std::string(status.message())});
  }
  for (int index = 0; index < GetWorkerCount(); ++index) {
    GetWorker(index).GetMailbox().PostWithoutLimit(
        [this, index, monitor](Time) { GetCore(index).HandleUplinkChange(monitor); });
  }
}

absl::StatusOr<std::optional<shard::SavedShard>> ShardServer::FindNeededTables() {
  const bool has_crashed_twice = table_directory_->TakeRepeatedCrash();
  absl::StatusOr<std::optional<shard::SavedShard>> saved = table_directory_->ReadPreviousTables();
  if (saved.ok() && !*saved) return std::nullopt;
  const auto discard_tables = [&](const absl::Status& cause) {
    GetEventSink().ReportEvent({Event::Severity::kWarning, "tables_discarded",
                                fmt::format("starting without the previous process's tables: {}",
                                            std::string(cause.message()))});
    return std::nullopt;
  };
  if (!saved.ok()) return discard_tables(saved.status());
  const store::ClusterStatePointer seed = (*saved)->cluster_state;
  if (!(*saved)->IsNeeded(*seed)) {
    // The machine of a removed shard may join another cluster, which has no map yet.
    if (GetMembership(*seed, (*saved)->identity.settings.shard) == store::Membership::kRemoved)
      return std::nullopt;
    // Other shards have outlived this seed, and may have lost later records with their tables.
    const auto stored = etcd_->ReadState(kResumptionStoreTimeout);
    if (stored.ok() && store::WasResetAfterSeed(**stored, *seed)) return std::nullopt;
  }
  // The seed may be the cause of the crashes.
  if (!has_crashed_twice) {
    etcd_->SeedWatch(seed);
    seed_incarnation_ = (*saved)->identity.incarnation;
  }
  if ((*saved)->identity.settings != identity_.settings) {
    return discard_tables(MakeFailedPrecondition("listen, workers, prefix or ports has changed"));
  }
  if (has_crashed_twice) {
    RETURN_IF_ERROR(WaitUntilUnneeded(**saved));
    return std::nullopt;
  }
  // The watch of a large cluster needs more time than the listing of the slices and the map.
  const Time deadline = os::ReadClock() + kResumptionStoreTimeout;
  const store::ClusterStatePointer listed =
      etcd_->ReadState(kResumptionStoreTimeout).value_or(seed);
  const store::ClusterStatePointer state =
      etcd_->WaitForWatch(/*revision=*/0, deadline - os::ReadClock()).value_or(listed);
  absl::Status seed_status = state->seed_status;
  seed_status.Update(store::CheckSeed(*state, *seed));
  if (!seed_status.ok()) return discard_tables(seed_status);
  for (const SliceId id : (*saved)->DiscardSupersededSlices(*state)) {
    GetEventSink().ReportEvent(
        {Event::Severity::kWarning, "tables_discarded",
         fmt::format("starting without the previous process's table of slice {}: it has been "
                     "reset and reopened since etcd lost records",
                     ToString(state->slices.Find(id)->prefix))});
  }
  return (*saved)->IsNeeded(*state) ? saved : std::nullopt;
}

void ShardServer::AbandonTables(const absl::Status& cause) {
  const std::lock_guard lock(saver_mutex_);
  if (saver_ == nullptr) return;
  std::exchange(saver_, nullptr)->MarkObsolete(std::string(cause.message()));
  is_replaced_ = true;
  ReportFatalError(MakeFailedPrecondition("the next process must start without the tables: {}",
                                          std::string(cause.message())));
}

// Meanwhile the other shards see a paused one, so none concludes that both replicas are lost.
absl::Status ShardServer::WaitUntilUnneeded(shard::SavedShard& saved) {
  while (true) {
    const auto state = etcd_->WaitForWatch(/*revision=*/0, kResumptionStoreTimeout);
    if (state.ok()) saved.DiscardSupersededSlices(**state);
    if (!saved.IsNeeded(*state.value_or(saved.cluster_state))) return absl::OkStatus();
    const std::string message = fmt::format(
        "two processes have crashed with the saved tables, and a slice still needs them. Waiting "
        "until other shards have replaced this one. Restart it to try again, or delete {} and "
        "restart it to discard them",
        table_directory_->GetPath().native());
    GetEventSink().ReportEvent({Event::Severity::kError, "tables_set_aside", message});
    if (WaitForSignal(kRegistrationRetryDelay) == Signal::kTerminate)
      return absl::CancelledError(message);
  }
}

store::ClusterStatePointer ShardServer::ResumeIncarnation(const shard::SavedShard& saved) {
  table_directory_->WatchForCrash();
  RecordLogStart(*flow_log_, /*has_predecessor=*/true, GetEventSink());
  resumption_time_ = os::ReadClock();
  identity_.incarnation = saved.identity.incarnation;
  identity_.restart_count = saved.identity.restart_count + 1;
  RegisterResumption(kResumptionStoreTimeout).IgnoreError();  // MaintainSavedTables() repeats it.
  const auto state = etcd_->WaitForWatch(/*revision=*/0, 0s);
  return state.ok() && (*state)->seed_status.ok() ? *state : saved.cluster_state;
}

absl::StatusOr<store::ClusterStatePointer> ShardServer::ApplyRegistration(
    const etcd::Client::Planner& planner, Duration timeout) {
  // Unlike a listing, the watch also has the records that etcd has lost.
  const auto plan = [&](const store::ClusterState&) -> absl::StatusOr<store::Transaction> {
    ASSIGN_OR_RETURN(const auto watched, etcd_->WaitForWatch(/*revision=*/0, 0s));
    return planner(*watched);
  };
  ASSIGN_OR_RETURN(const auto registered, etcd_->ApplyChange(plan, timeout));
  is_registered_ = true;
  return etcd_->WaitForWatch(registered->revision, timeout);
}

absl::Status ShardServer::RegisterResumption(Duration timeout) {
  ASSIGN_OR_RETURN(const auto watched, etcd_->WaitForWatch(/*revision=*/0, 0s));
  RETURN_IF_ERROR(watched->seed_status);
  store::ShardRegistration registration = MakeRegistration(GetConfig());
  registration.incarnation = identity_.incarnation;
  registration.restart_count = identity_.restart_count;
  registration.seed_incarnation = seed_incarnation_;
  const auto plan_resumption = [&](const store::ClusterState& state) {
    prefix_history_->CompleteRegistration(state, registration);
    return store::PlanResumption(state, registration);
  };
  return ApplyRegistration(plan_resumption, timeout).status();
}

absl::Status ShardServer::StartCores(const store::ClusterStatePointer& state,
                                     const shard::SavedShard* saved) {
  std::vector<std::unique_ptr<shard::ShardWorker>> cores;
  for (int index = 0; index < GetWorkerCount(); ++index) {
    ASSIGN_OR_RETURN(cores.emplace_back(), CreateCore(index));
  }
  std::vector<std::future<absl::Status>> results;
  for (int index = 0; saved != nullptr && index < GetWorkerCount(); ++index) {
    results.push_back(GetWorker(index).RunOnIdleCpu(GetConfig().node.process, [&, index] {
      return cores[index]->Resume(os::ReadClock(), saved->slices[index]);
    }));
  }
  absl::Status status;
  for (std::future<absl::Status>& result : results) status.Update(result.get());
  if (!status.ok()) {
    TableDirectory::RecordCrash();
    return MakeError(status.code(), "cannot restore the tables in {}: {}",
                     table_directory_->GetPath().native(), std::string(status.message()));
  }
  saver_ = absl::IgnoreLeak(new shard::ShardSaver(fast_path_->tables(), identity_));
  applied_state_ = state;
  saver_->SaveClusterState(state, state);
  RETURN_IF_ERROR(table_directory_->ReplacePreviousTables());
  for (const auto& core : cores) core->HandleClusterState(os::ReadClock(), state);
  fast_path_->RefreshNextHops().IgnoreError();  // RunMaintenance() reports it.
  status = fast_path_->Start(identity_.incarnation);
  // A running worker is the proof that the machine's earlier processes translate nothing.
  if (status.ok()) status = table_directory_->EndPreviousLeases();
  if (status.ok() && saved != nullptr)
    status = table_directory_->MovePreviousRefusals(fast_path_->tables());
  for (int index = 0; index < GetWorkerCount(); ++index) {
    if (status.ok()) status = StartWorker(index, std::move(cores[index]));
    absl::IgnoreLeak(cores[index].release());  // Its destructor would empty the only tables.
  }
  if (status.ok() && saved != nullptr) {
    GetEventSink().ReportEvent(
        {Event::Severity::kInfo, "tables_restored",
         fmt::format("continuing from the previous process's tables, after {:.0f} ms",
                     ToMilliseconds(os::ReadClock() - resumption_time_))});
  }
  return status;
}

absl::Status ShardServer::SaveAppliedRecords() {
  RETURN_IF_ERROR(RunOnWorker(
      0, [this](shard::ShardWorker& core, Time) { applied_state_ = core.GetClusterState(); }));
  SaveClusterState();
  return absl::OkStatus();
}

void ShardServer::SaveClusterState() {
  const std::lock_guard lock(saver_mutex_);
  if (saver_ != nullptr) saver_->SaveClusterState(watched_state_, applied_state_);
}

void ShardServer::MaintainSavedTables() {
  SaveClusterState();
  // A stalled worker must not delay the maintenance, nor have its mailbox filled.
  if (!is_applied_state_requested_.exchange(true)) {
    GetWorker(0).GetMailbox().PostWithoutLimit([this](Time) {
      applied_state_ = GetCore(0).GetClusterState();
      is_applied_state_requested_ = false;
    });
  }
  // Without it, only the process id and an evacuation are out of date in etcd.
  if (!is_registered_) RegisterResumption(kResumptionStoreTimeout).IgnoreError();
  if (resumption_time_ <= os::ReadClock() - kCrashAttributionPeriod) {
    resumption_time_ = kNever;
    table_directory_->ForgetCrashes();
  }
}

absl::StatusOr<store::ClusterStatePointer> ShardServer::RegisterIncarnation() {
  table_directory_->ForgetCrashes();
  store::ShardRegistration registration = MakeRegistration(GetConfig());
  std::optional<bool> has_predecessor;
  const auto plan_registration = [&](const store::ClusterState& state) {
    // An earlier attempt of this process may have succeeded without a reply.
    if (!has_predecessor.has_value()) {
      has_predecessor = state.registrations.Find(registration.id) != nullptr &&
                        state.intents.Find(registration.id) != nullptr;  // A spare logs nothing.
    }
    registration.seed_incarnation = state.seed_status.ok() ? seed_incarnation_ : 0;
    prefix_history_->CompleteRegistration(state, registration);
    return store::PlanRegistration(state, registration);
  };
  const auto attempt_registration = [&]() -> absl::StatusOr<store::ClusterStatePointer> {
    // The first listing can take seconds, and peers expect a registered shard to answer.
    RETURN_IF_ERROR(etcd_->WaitForWatch(/*revision=*/0, kStoreTimeout).status());
    return ApplyRegistration(plan_registration, kStoreTimeout);
  };
  while (true) {
    absl::StatusOr<store::ClusterStatePointer> state = attempt_registration();
    identity_.incarnation = registration.incarnation;
    if (state.ok()) RecordLogStart(*flow_log_, has_predecessor == true, GetEventSink());
    if (state.ok() || IsPermanent(state.status())) return state;
    GetEventSink().ReportEvent(
        {Event::Severity::kWarning, "waiting_for_etcd", std::string(state.status().message())});
    if (WaitForSignal(kRegistrationRetryDelay) == Signal::kTerminate) return state;
  }
}

void ShardServer::RecordPrefixUse(const store::ClusterStatePointer& state) {
  if (std::exchange(recorded_state_, state) == state && recording_status_.ok()) return;
  const absl::Status status = prefix_history_->RecordSlices(*state);
  if (std::exchange(recording_status_, status) != status && !status.ok()) {
    GetEventSink().ReportEvent(
        {Event::Severity::kWarning, "cannot_record_prefix_use", std::string(status.message())});
  }
}

absl::StatusOr<std::unique_ptr<shard::ShardWorker>> ShardServer::CreateCore(int index) {
  const StoreBridge::Handler handler = {
      [this, index](Time now, store::ClusterStatePointer new_state) {
        GetCore(index).HandleClusterState(now, std::move(new_state));
      },
      [this, index](Time now, store::RequestId id, const store::TransactionResult& result) {
        GetCore(index).HandleStoreResult(now, id, result);
      }};
  Worker& worker = GetWorker(index);
  StoreBridge& bridge = bridges_.emplace_back(*etcd_, worker.GetMailbox(), handler);
  shard::WorkerServices services{worker.GetSender(), bridge, GetEventSink(),
                                 fast_path_->GetServices(index), flow_log_->GetSink(index)};
  if (slice_exporter_) {
    services.export_routes =
        std::bind_front(&SliceExporter::SetAnnouncements, slice_exporter_.get(), index);
  }
  services.restart_count = identity_.restart_count;
  auto core = std::make_unique<shard::ShardWorker>(BlockAddresses(core_config_, local_addresses_),
                                                   identity_.incarnation, index,
                                                   Random::CreateFromEntropy(), services);
  RETURN_IF_ERROR(fast_path_->ConnectWorker(worker, *core));
  return core;
}

absl::StatusOr<config::NodeSettings> ShardServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::ShardConfig config, config::LoadShardConfig(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  RETURN_IF_ERROR(ReloadWorkers(&config.core));
  usage_->SetKeys(config.core.cluster_keys);
  return config.node;
}

absl::Status ShardServer::ReloadWorkers(const shard::ShardConfig* new_config) {
  const std::lock_guard lock(config_mutex_);
  ASSIGN_OR_RETURN(std::set<Ipv4Address> addresses, io::ListLocalAddresses());
  if (new_config == nullptr && addresses == local_addresses_) return absl::OkStatus();
  if (new_config != nullptr) core_config_ = *new_config;
  RETURN_IF_ERROR(PostToWorkers([config = BlockAddresses(core_config_, addresses)](
                                    shard::ShardWorker& core, Time) { core.Reload(config); }));
  local_addresses_ = std::move(addresses);
  return absl::OkStatus();
}

bool ShardServer::IsReplaced(const store::ClusterState& state) const {
  const store::ShardRegistration* registration = state.registrations.Find(GetConfig().core.id);
  return registration != nullptr && registration->incarnation > identity_.incarnation;
}

void ShardServer::RunMaintenance() {
  // The exit code must be 0. A service manager's restart would depose the replacement.
  if (IsReplaced(*watched_state_.load()) && !is_replaced_.exchange(true)) {
    GetEventSink().ReportEvent(
        {Event::Severity::kError, "process_replaced",
         fmt::format("a newer process has registered as {}, so this one exits",
                     ToString(GetConfig().core.id))});
    kill(getpid(), SIGTERM);
  }
  RecordPrefixUse(watched_state_);
  MaintainSavedTables();
  fast_path_->RestoreProgram();
  if (const absl::Status status = ReloadWorkers(/*new_config=*/nullptr); !status.ok()) {
    GetEventSink().ReportEvent(
        {Event::Severity::kWarning, "cannot_block_local_addresses", std::string(status.message())});
  }
  const absl::Status status = fast_path_->RefreshNextHops();
  if (!status.ok()) {
    GetEventSink().ReportEvent(
        {Event::Severity::kWarning, "cannot_resolve_next_hops", std::string(status.message())});
  }
  const absl::Status socket_status = fast_path_->RefreshXdpSockets();
  if (std::exchange(has_xdp_sockets_, socket_status.ok()) && !socket_status.ok()) {
    GetEventSink().ReportEvent({Event::Severity::kInfo, "no_xdp_socket",
                                fmt::format("a worker sends through AF_PACKET, which is slower: {}",
                                            std::string(socket_status.message()))});
  }
}

bool ShardServer::ContinueShutdown(Duration shutdown_duration) {
  if (is_replaced_) {
    if (slice_exporter_) slice_exporter_->Stop();
    return true;
  }
  if (!route_withdrawal_time_) {
    if (!ContinueEvacuation()) return false;
    if (!slice_exporter_) return true;
    // A BGP fabric replays no packet, so the shard serves until the withdrawal has propagated.
    slice_exporter_->Stop();
    route_withdrawal_time_ = shutdown_duration;
  }
  return shutdown_duration >= *route_withdrawal_time_ + GetConfig().core.replication.relay_period;
}

bool ShardServer::ContinueEvacuation() {
  if (!HasSlice([](const shard::HostedSliceStatus&) { return true; })) return true;
  const store::ClusterStatePointer state = watched_state_;
  // Until etcd answers or another shard starts, the shard keeps serving and tries again.
  if (!evacuation_status_.ok()) {
    const absl::Status status = RequestEvacuation(*state);
    if (std::exchange(evacuation_status_, status) != status && !status.ok()) {
      GetEventSink().ReportEvent(
          {Event::Severity::kWarning, "cannot_evacuate", std::string(status.message())});
    }
  }
  if (!evacuation_status_.ok() && !IsPermanent(evacuation_status_)) return false;
  const bool can_hand_over_every_role =
      store::ListOtherAvailableShards(*state, GetConfig().core.id, /*includes_draining=*/false)
          .size() >= 2;
  return !can_hand_over_every_role && !HasSlice(MayHoldOnlyCopy);
}

bool ShardServer::HasSlice(bool (*predicate)(const shard::HostedSliceStatus&)) {
  for (int index = 0; index < GetWorkerCount(); ++index) {
    bool has_match = false;
    const absl::Status status = RunOnWorker(index, [&](shard::ShardWorker& core, Time now) {
      has_match = std::ranges::any_of(core.GetSlices(), [&](const auto& entry) {
        return predicate(entry.second->GetStatus(now));
      });
    });
    if (!status.ok() || has_match) return true;
  }
  return false;
}

absl::Status ShardServer::RequestEvacuation(const store::ClusterState& watched_state) {
  const ShardId id = GetConfig().core.id;
  const auto plan_evacuation =
      [&](const store::ClusterState& state) -> absl::StatusOr<store::Transaction> {
    if (IsReplaced(state)) {
      return MakeFailedPrecondition("a newer process has registered as {}", ToString(id));
    }
    return store::PlanShutdown(state, id);
  };
  // A refusal can last for the whole shutdown, and must not cost a listing in each poll.
  RETURN_IF_ERROR(plan_evacuation(watched_state).status());
  return etcd_->ApplyChange(plan_evacuation, kStoreTimeout).status();
}

}  // namespace shardnat::server
