// Adds, allocates, releases, drains and lists public addresses.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/format.h"
#include "cli/table.h"
#include "operations/address_actions.h"
#include "operations/address_list.h"
#include "operations/shard_actions.h"
#include "os/clock.h"
#include "os/polling.h"
#include "store/address_actions.h"
#include "store/address_queries.h"

namespace shardnat::cli {
namespace {

using nlohmann::json;
using operations::AddressChange;
using operations::OperatorClient;

constexpr Duration kAddressMapPollInterval = 10ms;

struct AddressOptions {
  Duration GetCommitTimeout() const { return wait ? timeout : operations::kAddressCommitTimeout; }

  Ipv4Prefix prefix;
  Ipv4Address address;
  std::optional<Ipv4Address> chosen_address;
  bool is_dedicated = false;
  std::optional<TenantId> tenant;
  size_t count = 1;
  bool wait = false;
  Duration timeout = os::kNoTimeout;
};

using AddressAction =
    std::function<absl::Status(const Context&, OperatorClient&, const AddressOptions&)>;

absl::Status RunAddressAdd(const Context& context, OperatorClient& client,
                           const AddressOptions& options) {
  using enum store::SliceKind;
  RETURN_IF_ERROR(
      AddAddresses(client, options.prefix, options.is_dedicated ? kDedicatedGroup : kSharedGroup));
  const absl::Status status =
      os::RetryWhileUnavailable(options.GetCommitTimeout(), kAddressMapPollInterval,
                                [&] { return CheckMapPropagation(client.GetStatus()); });
  if (options.wait) RETURN_IF_ERROR(status);
  const char* kind = options.is_dedicated ? "dedicated" : "shared";
  context.PrintResult({{"prefix", ToString(options.prefix)}, {"kind", kind}},
                      fmt::format("{}: added as {} addresses", ToString(options.prefix), kind));
  return absl::OkStatus();
}

absl::Status CheckPendingSlices(const std::vector<std::string>& slices,
                                const AddressOptions& options) {
  if (slices.empty()) return absl::OkStatus();
  const std::string message =
      fmt::format("etcd has the change, but these slices may not apply it to new flows yet: {}",
                  fmt::join(slices, ", "));
  if (options.wait) return absl::DeadlineExceededError(message);
  fmt::print(stderr, "warning: {}\n", message);
  return absl::OkStatus();
}

absl::Status RunAddressAllocate(const Context& context, OperatorClient& client,
                                const AddressOptions& options) {
  const TenantId tenant = options.tenant.value();
  ASSIGN_OR_RETURN(const AddressChange change,
                   options.chosen_address ? AssignAddress(client, tenant, *options.chosen_address)
                                          : AllocateAddresses(client, tenant, options.count));
  const std::vector<std::string> pending_slices =
      WaitForCommits(client, change, options.GetCommitTimeout());
  std::vector<std::string> addresses;
  addresses.reserve(change.addresses.size());
  for (const Ipv4Address address : change.addresses) addresses.push_back(ToString(address));
  // The addresses are the tenant's even if the wait fails.
  context.PrintResult({{"addresses", addresses}, {"pending_slices", pending_slices}},
                      fmt::format("{}", fmt::join(addresses, "\n")));
  return CheckPendingSlices(pending_slices, options);
}

// `ends_when_empty` is true for a drain and a release.
absl::Status FinishAddressChange(const Context& context, OperatorClient& client,
                                 const AddressOptions& options,
                                 const absl::StatusOr<AddressChange>& change,
                                 bool ends_when_empty) {
  RETURN_IF_ERROR(change.status());
  const Time start_time = os::ReadClock();
  const std::vector<std::string> pending_slices =
      WaitForCommits(client, *change, options.GetCommitTimeout());
  RETURN_IF_ERROR(CheckPendingSlices(pending_slices, options));
  const std::string name = ToString(options.address);
  store::ClusterStatePointer state = change->state;
  if (options.wait && ends_when_empty) {
    const bool was_drained = GetAddressRecord(*state, options.address).is_drained;
    RETURN_IF_ERROR(WaitUntilEmpty(
        client, options.address, options.timeout - (os::ReadClock() - start_time),
        [&](const std::string& remaining) { fmt::print(stderr, "{}: {}\n", name, remaining); }));
    ASSIGN_OR_RETURN(state, ReadAddressState(client));
    RETURN_IF_ERROR(FindAddress(*state, options.address).status());
    if (was_drained && !GetAddressRecord(*state, options.address).is_drained) {
      return MakeFailedPrecondition("the drain of {} was cancelled", name);
    }
  }
  json result = operations::DescribeAddress(*state, options.address);
  result["pending_slices"] = pending_slices;
  context.PrintResult(result, fmt::format("{}: {}", name, FormatField(result, "state")));
  return absl::OkStatus();
}

absl::Status RunAddressRelease(const Context& context, OperatorClient& client,
                               const AddressOptions& options) {
  return FinishAddressChange(context, client, options,
                             ReleaseAddress(client, options.address, options.tenant),
                             /*ends_when_empty=*/true);
}

absl::Status RunAddressDrain(bool is_drained, const Context& context, OperatorClient& client,
                             const AddressOptions& options) {
  return FinishAddressChange(context, client, options,
                             DrainAddress(client, options.address, is_drained), is_drained);
}

absl::Status RunAddressList(const Context& context, OperatorClient& client,
                            const AddressOptions& options) {
  ASSIGN_OR_RETURN(const store::ClusterStatePointer state, ReadAddressState(client));
  const operations::SessionCounts counts(client);
  json rows = json::array();
  Table table({"ADDRESS", "KIND", "TENANT", "STATE", "OWNER", "BUDDY", "SESSIONS"});
  for (const Ipv4Address address : operations::ListAddresses(*state, options.tenant)) {
    json& row = rows.emplace_back(operations::DescribeAddress(*state, address));
    const auto count = counts.FindCount(*FindSliceOfAddress(*state, address), address);
    row["session_count"] = count ? json(*count) : json();
    const auto get_text = [&](const char* key) { return FormatField(row, key, ""); };
    table.AddRow({get_text("address"), get_text("kind"), get_text("tenant"), get_text("state"),
                  get_text("owner"), get_text("buddy"),
                  FormatField(row, "session_count", "unknown")});
  }
  context.PrintResult({{"addresses", std::move(rows)}}, table.Format());
  return absl::OkStatus();
}

// `wait_description` is null for a command without --wait.
CLI::App& AddAddressCommand(CLI::App& root, const std::shared_ptr<AddressOptions>& options,
                            const char* name, const char* description, const char* wait_description,
                            const AddressAction& action) {
  CLI::App& command = AddCommand(
      GetCommandGroup(root, "address", "Add, allocate, release, drain or list public addresses"),
      name, description, [options, action](const Context& context) -> absl::Status {
        ASSIGN_OR_RETURN(const auto client, OperatorClient::Open(context.state_directory));
        return action(context, *client, *options);
      });
  if (wait_description == nullptr) return command;
  CLI::Option* wait = command.add_flag("--wait", options->wait, wait_description);
  AddParsedOption(command, "--timeout", options->timeout, ParseDuration,
                  "Fail after waiting this long; the change continues")
      ->type_name("DURATION")
      ->needs(wait);
  return command;
}

}  // namespace

void AddAddressCommands(CLI::App& root) {
  const auto options = std::make_shared<AddressOptions>();
  CLI::App& add = AddAddressCommand(root, options, "add", "Add public addresses, without a restart",
                                    "Wait until every running shard knows them", RunAddressAdd);
  AddParsedOption(add, "PREFIX", options->prefix, ParseIpv4Prefix, "Such as 198.18.128.0/24")
      ->required();
  CLI::App& kind = *add.add_option_group("kind")->require_option(1);
  kind.add_flag("--dedicated", options->is_dedicated, "Keep them for `address allocate`");
  kind.add_flag("--shared")->description("Use them for every tenant without dedicated addresses");

  CLI::App& allocate = AddAddressCommand(
      root, options, "allocate", "Give a tenant more addresses that nobody else uses",
      "Wait until no new flow of the tenant can get a shared address", RunAddressAllocate);
  AddParsedOption(allocate, "--tenant", options->tenant, ParseId<TenantId>, "The tenant's number")
      ->required();
  CLI::Option* count =
      allocate.add_option("--count", options->count, "How many to add; by default 1")
          ->check(CLI::Range(size_t{1}, store::kMaxAddressesPerTenant));
  AddParsedOption(allocate, "--address", options->chosen_address, ParseIpv4Address,
                  "This free one, or one that the tenant is releasing")
      ->excludes(count);

  constexpr const char* kWaitUntilEmpty = "Show progress until its last session has ended";
  CLI::App& release = AddAddressCommand(root, options, "release",
                                        "Take an address from its tenant; its sessions continue",
                                        kWaitUntilEmpty, RunAddressRelease);
  AddParsedOption(release, "--tenant", options->tenant, ParseId<TenantId>,
                  "Release it only from this tenant; required if it has had another");
  for (CLI::App* command :
       {&release,
        &AddAddressCommand(root, options, "drain",
                           "Give an address no new flow; its sessions continue", kWaitUntilEmpty,
                           std::bind_front(RunAddressDrain, true)),
        &AddAddressCommand(root, options, "undrain", "Revert the drain of an address",
                           "Wait until new flows can get it",
                           std::bind_front(RunAddressDrain, false))}) {
    AddParsedOption(*command, "ADDRESS", options->address, ParseIpv4Address, "A public address")
        ->required();
  }

  CLI::App& list = AddAddressCommand(root, options, "list", "List the public addresses", nullptr,
                                     RunAddressList);
  AddParsedOption(list, "--tenant", options->tenant, ParseId<TenantId>, "Only this tenant's");
}

}  // namespace shardnat::cli
