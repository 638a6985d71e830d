// Attaches, moves and detaches VMs.

#include <fmt/format.h>

#include "admin/vm_device_json.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/table.h"
#include "operations/signing_key.h"
#include "operations/vm_attach.h"
#include "operations/vm_reservations.h"

namespace shardnat::cli {
namespace {

using config::VmConfig;
using operations::OperatorClient;
using operations::VmRecorder;

// The options that the command line has set.
struct VmArguments : VmConfig {
  config::VmDeviceFields device_fields;
  bool force = false;
  Endpoint host_endpoint;
};
using VmAction = std::function<absl::Status(const Context&, OperatorClient&, const VmArguments&)>;

void WarnIfUnrecorded(const VmRecorder& recorder) {
  if (recorder.GetError().ok()) return;
  fmt::print(stderr, "Not recorded in etcd: {}. Run `shardnat vm refresh` later.\n",
             std::string(recorder.GetError().message()));
}

void PrintChange(const Context& context, const wire::Attachment& attachment, const char* change) {
  context.PrintResult(
      {{"id", attachment.vm}, {"host", ToString(attachment.host)}},
      fmt::format("VM {} {} {}.", ToNumber(attachment.vm), change, ToString(attachment.host)));
}

absl::Status RunList(const Context& context, OperatorClient& client, const VmConfig&) {
  absl::Status listing_status = CheckAllHostsAreKnown(client);
  const operations::VmList list = ListVms(client);
  nlohmann::json vms = nlohmann::json::array();
  Table table(
      {"VM", "TENANT", "ADDRESS", "HOST", "STATE", "DEVICE", "NAMESPACE", "LOCAL PREFIXES"});
  for (const auto& [vm, state] : list.vms) {
    const wire::Attachment& attachment = vm.attachment;
    const nlohmann::json entry =
        admin::AddVmDevice({{"id", attachment.vm},
                            {"tenant", attachment.tenant},
                            {"address", ToString(attachment.inside_address)},
                            {"host", ToString(attachment.host)},
                            {"state", state}},
                           vm.device);
    vms.push_back(entry);
    table.AddRow({entry["id"].dump(), entry["tenant"].dump(), entry["address"], entry["host"],
                  state, vm.device.name, vm.device.network_namespace,
                  fmt::to_string(fmt::join(FormatVmDevice(vm.device).local_prefixes, ","))});
  }
  context.PrintResult({{"vms", vms}, {"unreachable_hosts", list.unreachable_hosts}},
                      table.Format());
  if (const auto count = std::ranges::count(list.vms, GetName(host::AttachmentState::kNeedsRefresh),
                                            &operations::AttachedVm::state)) {
    fmt::print(stderr,
               "{} VMs have no usable tunnel key and cannot send. Run `shardnat vm refresh`.\n",
               count);
  }
  if (!list.unreachable_hosts.empty()) {
    fmt::print(stderr, "No answer from {}.\n", fmt::join(list.unreachable_hosts, ", "));
  }
  return listing_status;
}

absl::Status RunAttach(const Context& context, OperatorClient& client,
                       const VmArguments& arguments) {
  ASSIGN_OR_RETURN(const config::VmDeviceConfig device, ParseVmDevice(arguments.device_fields));
  RETURN_IF_ERROR(AttachVm(client, {arguments.attachment, device}).status());
  PrintChange(context, arguments.attachment, "is attached to");
  return absl::OkStatus();
}

absl::Status RunDetach(const Context& context, OperatorClient& client,
                       const VmArguments& arguments) {
  ASSIGN_OR_RETURN(const wire::Attachment attachment,
                   DetachVm(client, arguments.attachment.vm, {.is_forced = arguments.force}));
  if (attachment.move_counter == 0) {  // Neither a host nor etcd knew the VM.
    context.PrintResult({{"id", attachment.vm}, {"host", nullptr}},
                        fmt::format("VM {} is detached.", ToNumber(attachment.vm)));
  } else {
    PrintChange(context, attachment, "is detached from");
  }
  return absl::OkStatus();
}

absl::Status RunMove(const Context& context, OperatorClient& client, const VmArguments& arguments) {
  ASSIGN_OR_RETURN(const operations::AttachedVm source,
                   FindCurrentAttachment(client, arguments.attachment.vm));
  VmConfig destination = source.config;
  destination.attachment.host = arguments.attachment.host;
  config::VmDeviceFields fields = arguments.device_fields;
  if (!fields.tap.empty() && fields.local_prefixes.empty()) {
    fields.local_prefixes = FormatVmDevice(source.config.device).local_prefixes;
  }
  if (!fields.tap.empty() || !fields.device.empty()) {
    ASSIGN_OR_RETURN(destination.device, ParseVmDevice(fields));
  }
  VmRecorder recorder(client);
  RETURN_IF_ERROR(MoveVm(client, recorder, source, destination));
  WarnIfUnrecorded(recorder);
  PrintChange(context, destination.attachment, "has moved to");
  return absl::OkStatus();
}

absl::Status RunSign(const Context& context, OperatorClient& client, const VmArguments& arguments) {
  absl::StatusOr<Endpoint> endpoint = arguments.host_endpoint;
  if (*endpoint == Endpoint{}) endpoint = FetchHostEndpoint(client, arguments.attachment.host);
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  ASSIGN_OR_RETURN(const wire::Key key, SelectSigningKey(client, {arguments.attachment.host}));
  if (key != keys.back()) {
    fmt::print(stderr,
               "Signed with an old key, because a node lacks the newest. Sign again before `key "
               "prune`.\n");
  }
  RETURN_IF_ERROR(ReserveSignedAddress(client, operations::MakeVmRecord(arguments.attachment)));
  const auto issued =
      operations::IssueAttachment(key, arguments.attachment, endpoint.value_or(Endpoint{}));
  if (!endpoint.ok()) {
    fmt::print(stderr, "The attachment has no tunnel key: {}. Give --listen to include one.\n",
               std::string(endpoint.status().message()));
  }
  const std::string text = tunnel::FormatToken(issued);
  context.PrintResult({{"attachment", text}}, text);
  return absl::OkStatus();
}

absl::Status RunRefresh(const Context& context, OperatorClient& client, const VmConfig&) {
  VmRecorder recorder(client);
  ASSIGN_OR_RETURN(const size_t count, RefreshAttachments(client, recorder));
  context.PrintResult({{"vm_count", count}},
                      fmt::format("Signed {} attachments with the newest key.", count));
  return absl::OkStatus();
}

// Builds one command from the options that it takes.
class VmCommandBuilder {
 public:
  VmCommandBuilder(CLI::App& group, const char* name, const char* description,
                   const VmAction& action)
      : command_(AddCommand(group, name, description, [action, vm = vm_](const Context& context) {
          ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
          return action(context, *client, *vm);
        })) {}

  VmCommandBuilder& AddId() {
    AddParsedOption(command_, "VM", vm_->attachment.vm, ParseId<VmId>,
                    "The VM's number, which no other VM may ever use")
        ->required();
    return *this;
  }

  VmCommandBuilder& AddHost() {
    AddParsedOption(command_, "--host", vm_->attachment.host, ParseHostId, "Such as host-0")
        ->required();
    return *this;
  }

  VmCommandBuilder& AddAddress() {
    AddParsedOption(command_, "--tenant", vm_->attachment.tenant, ParseId<TenantId>,
                    "The tenant's number")
        ->required();
    AddParsedOption(command_, "--address", vm_->attachment.inside_address, ParseIpv4Address,
                    "The inside address")
        ->required();
    return *this;
  }

  VmCommandBuilder& AddDevice(bool is_required) {
    config::VmDeviceFields& fields = vm_->device_fields;
    CLI::App* devices = command_.add_option_group("Device")->require_option(is_required ? 1 : 0, 1);
    CLI::Option* tap =
        devices->add_option("--tap", fields.tap, "The hypervisor's TAP or veth device");
    CLI::Option* device = devices->add_option("--device", fields.device,
                                              "A TUN device, which the host agent creates");
    command_
        .add_option("--local-prefix", fields.local_prefixes,
                    "Destinations that go on to the host's own switch; repeatable")
        ->allow_extra_args(false)
        ->needs(tap);
    command_
        .add_option("--network-namespace", fields.network_namespace,
                    "The TUN device's namespace on the host, such as /run/netns/NAME")
        ->needs(device);
    return *this;
  }

  VmCommandBuilder& AddHostEndpoint() {
    AddParsedOption(command_, "--listen", vm_->host_endpoint, ParseEndpoint,
                    "The host agent's listen address; by default the running agent is asked");
    return *this;
  }

  VmCommandBuilder& AddForce() {
    command_.add_flag("--force", vm_->force,
                      "End the VM's sessions even if no reachable host has it");
    return *this;
  }

 private:
  const std::shared_ptr<VmArguments> vm_ = std::make_shared<VmArguments>();
  CLI::App& command_;
};

}  // namespace

void AddVmCommands(CLI::App& root) {
  CLI::App& group = GetCommandGroup(root, "vm", "Attach, move and detach VMs");
  const auto add_command = [&](const char* name, const char* description, const VmAction& action) {
    return VmCommandBuilder(group, name, description, action);
  };
  add_command("list", "List the attached VMs", RunList);
  add_command("attach", "Attach a VM to a running host agent", RunAttach)
      .AddId()
      .AddHost()
      .AddAddress()
      .AddDevice(/*is_required=*/true);
  add_command("move", "Move a VM to another host, keeping its connections", RunMove)
      .AddId()
      .AddHost()
      .AddDevice(/*is_required=*/false);
  add_command("detach", "Detach a VM and end its sessions", RunDetach).AddId().AddForce();
  add_command("sign", "Print an attachment for a host's configuration file", RunSign)
      .AddId()
      .AddHost()
      .AddAddress()
      .AddHostEndpoint();
  add_command("refresh", "Sign all attachments with the newest cluster key", RunRefresh);
}

}  // namespace shardnat::cli
