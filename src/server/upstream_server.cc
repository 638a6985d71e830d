#include "server/upstream_server.h"

#include "wire/frame.h"

namespace shardnat::server {

absl::StatusOr<std::unique_ptr<UpstreamServer>> UpstreamServer::Start(
    const config::Source& source) {
  ASSIGN_OR_RETURN(const config::UpstreamConfig config, config::LoadUpstreamConfig(source));
  std::unique_ptr<UpstreamServer> server(new UpstreamServer(source, config));
  RETURN_IF_ERROR(server->StartWorkers());
  return server;
}

absl::Status UpstreamServer::StartWorkers() {
  const config::UpstreamConfig& config = GetConfig();
  ASSIGN_OR_RETURN(device_, GatewayDevice::Open(config.device, config.node.worker_count,
                                                wire::GetTunnelMtu(config.core.link.underlay_mtu)));
  RETURN_IF_ERROR(
      device_->SetRoutes({config.routes.begin(), config.routes.end()}, /*is_exported=*/true));
  upstream::UpstreamConfig core_config = config.core;
  for (int index = 0; index < config.node.worker_count; ++index) {
    ASSIGN_OR_RETURN(Worker* const worker, AddWorker(1));
    ConfigureEdgeSocket(*worker, SocketIndex::kPrimary, config.core.link.max_packet_age);
    io::PacketDevice& queue = device_->GetQueue(index);
    core_config.worker_index = index;
    auto core = std::make_unique<upstream::UpstreamPeer>(
        core_config, Random::CreateFromEntropy(), worker->GetSender(), GetEventSink(), queue);
    RETURN_IF_ERROR(worker->AddDevice(
        queue, {std::bind_front(&upstream::UpstreamPeer::ReceiveFromInternet, core.get()),
                std::bind_front(&upstream::UpstreamPeer::TryReceiveLargeFromInternet, core.get()),
                [this](const absl::Status& error) { ReportFatalError(error); }}));
    RETURN_IF_ERROR(StartWorker(index, std::move(core)));
  }
  return absl::OkStatus();
}

absl::StatusOr<config::NodeSettings> UpstreamServer::ApplyConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const config::UpstreamConfig config, config::LoadUpstreamConfig(source));
  RETURN_IF_ERROR(config::ValidateReload(GetConfig().node, config.node));
  RETURN_IF_ERROR(PostToWorkers([config](upstream::UpstreamPeer& core, Time) {
    core.SetKeys(config.core.upstream_keys);
    core.SetRouters(config.core.routers);
  }));
  return config.node;
}

}  // namespace shardnat::server
