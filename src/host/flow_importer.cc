#include "host/flow_importer.h"

#include <algorithm>

#include "base/bytes.h"

namespace shardnat::host {
namespace {

// Increment it with every change of TcpConnection or DnsExchange. Other versions are not imported.
constexpr uint32_t kSerializedFlowVersion = 10;
constexpr size_t kStateIndex = 5;
static_assert(sizeof(DnsExchange) <= sizeof(TcpConnection) &&
              sizeof(TcpConnection) <= sizeof(SerializedFlow) - kStateIndex * sizeof(uint32_t));

// A VM answers before so many segments have arrived, which creates an entry.
constexpr size_t kMaxLoggedPacketCount = 16;
constexpr size_t kMaxLoggedFlowCount = 131'072;
// Each packet can make a merge fail. A connection that is so busy needs none.
constexpr int kMaxMergeAttemptCount = 16;

constexpr uint32_t MakeFormatWord(packet::Protocol protocol) {
  return kSerializedFlowVersion << 8 | ToNumber(protocol);
}

SerializedFlow SerializeFlow(const FlowEntry& entry) {
  // A notice may still arrive, so the tuple's next DNS query needs a new number.
  const tunnel::FlowTag tag =
      entry.id.IsDns() && entry.notice_count != 0 ? tunnel::kUnknownFlowTag : entry.GetFlowTag();
  SerializedFlow words{MakeFormatWord(entry.id.protocol), entry.number.move_counter,
                       entry.number.counter_high, entry.number.counter_low, tag};
  auto* state = reinterpret_cast<uint8_t*>(&words[kStateIndex]);
  entry.id.IsTcp() ? StoreUnaligned(state, entry.tcp) : StoreUnaligned(state, entry.dns);
  return words;
}

}  // namespace

ExportedFlows ExportFlows(const FlowStore& flows, AttachmentKey attachment, bool has_ended,
                          ExportPage page) {
  ExportedFlows exported;
  for (FlowIndex index = std::max(page.first_index, 1U); index <= flows.header().used_count;
       ++index) {
    if (exported.admitted_tuples.size() + exported.connections.size() >= page.max_flow_count) {
      exported.next_index = index;
      break;
    }
    const FlowSnapshot entry = flows.ReadEntry(index);
    if (entry.IsFree() || entry.id.attachment != attachment) continue;
    if (!entry.id.IsTcp() && !entry.dns.IsTracking()) {
      exported.admitted_tuples.emplace_back(ToNumber(entry.id.tuple), entry.GetFlowTag());
    } else if (has_ended) {
      exported.connections.emplace_back(ToNumber(entry.id.tuple), SerializeFlow(entry));
    }
  }
  return exported;
}

void FlowImporter::StartImport(Time now, AttachmentKey attachment) {
  Import& import = imports_[attachment];
  import.deadline = now + kImportTimeout;
  import.is_finished = false;
  flows_.SetImporting(true);
}

bool FlowImporter::FinishImport(AttachmentKey attachment) {
  const auto import = imports_.find(attachment);
  if (import == imports_.end()) return false;
  import->second = {.deadline = import->second.deadline, .is_finished = true};
  return true;
}

FlowImporter::Import* FlowImporter::FindImport(AttachmentKey attachment) {
  const auto import = imports_.find(attachment);
  return import == imports_.end() || import->second.is_finished ? nullptr : &import->second;
}

void FlowImporter::RecordPacketWithoutEntry(const FlowPacket& packet, packet::Direction direction) {
  Import* import = FindImport(packet.id.attachment);
  if (import == nullptr || import->logs.size() == kMaxLoggedFlowCount) return;
  PacketLog& log = import->logs[{packet.id.tuple, packet.id.protocol}];
  if (log.size() < kMaxLoggedPacketCount) log.emplace_back(packet, direction);
}

uint32_t FlowImporter::ImportFlows(Time now, AttachmentKey attachment,
                                   const ExportedFlows& exported,
                                   std::span<const AttachmentKey> ended_attachments) {
  if (const auto import = imports_.find(attachment); import != imports_.end()) {
    import->second.deadline = now + kImportTimeout;
  }
  uint32_t dropped_count = 0;
  // Returns false if the flow has an entry.
  const auto insert_entry = [&](const FlowEntry& entry) {
    EraseEndedEntries(entry.id, ended_attachments);
    const FlowAction action = flows_.InsertEntry(entry);
    dropped_count += action == FlowAction::kDropForFullShare;
    return action != FlowAction::kFailed;
  };
  for (const auto& [number, tag] : exported.admitted_tuples) {
    const Tuple tuple{number};
    const FlowId id{attachment, tuple,
                    GetRemote(tuple).port == 0 ? packet::Protocol::kIcmp : packet::Protocol::kUdp};
    FlowEntry entry = MakeFlowEntry(id, {.now = ToCoarseTime(now)});
    entry.dns.GiveUp();
    entry.flow_tag = tag;
    if (!insert_entry(entry)) flows_.SetFlowTag(id, tag);
  }
  const Import* import = FindImport(attachment);
  if (import == nullptr) return dropped_count;
  for (const ExportedConnection& connection : exported.connections) {
    const std::optional<FlowEntry> entry = RestoreConnection(now, attachment, *import, connection);
    if (entry && !insert_entry(*entry) && entry->id.IsTcp()) MergeConnection(*entry);
  }
  return dropped_count;
}

// A concurrent move may still export them, so they stay while the table has ample room. Shares are
// refused from half of its capacity on.
void FlowImporter::EraseEndedEntries(FlowId id, std::span<const AttachmentKey> ended_attachments) {
  if (flows_.header().entry_count <= flows_.header().capacity / 4) return;
  for (const AttachmentKey ended : ended_attachments) {
    id.attachment = ended;
    if (const std::optional<FlowSnapshot> entry = flows_.FindEntry(id)) flows_.EraseEntry(*entry);
  }
}

std::optional<FlowEntry> FlowImporter::RestoreConnection(Time now, AttachmentKey attachment,
                                                         const Import& import,
                                                         const ExportedConnection& connection) {
  const auto& [tuple, words] = connection;
  const bool is_tcp = words[0] == MakeFormatWord(packet::Protocol::kTcp);
  if (!is_tcp && words[0] != MakeFormatWord(packet::Protocol::kUdp)) return std::nullopt;
  const FlowId id{attachment, Tuple{tuple},
                  is_tcp ? packet::Protocol::kTcp : packet::Protocol::kUdp};
  const PacketTime time{.now = ToCoarseTime(now)};
  FlowEntry entry = MakeFlowEntry(id, time);
  entry.number = {words[1], words[2], words[3]};
  // For a DNS exchange, an agent of 0.7.0 may export another tag than its session's.
  const bool has_session_tag = !id.IsDns() || words[4] == entry.number.counter_low;
  entry.flow_tag = has_session_tag ? words[4] : tunnel::kUnknownFlowTag;
  const auto* state = reinterpret_cast<const uint8_t*>(&words[kStateIndex]);
  if (is_tcp) {
    entry.tcp = LoadUnaligned<TcpConnection>(state);
  } else {
    entry.dns = LoadUnaligned<DnsExchange>(state);
  }
  if (const auto log = import.logs.find({id.tuple, id.protocol}); log != import.logs.end()) {
    for (const auto& [packet, direction] : log->second) {
      if (direction == packet::Direction::kOutbound) {
        entry.TrackOutbound(packet, time);
      } else {
        entry.TrackInbound(packet, time.now);
      }
    }
  }
  return entry;
}

void FlowImporter::MergeConnection(const FlowEntry& entry) {
  for (int attempt = 0; attempt < kMaxMergeAttemptCount; ++attempt) {
    std::optional<FlowSnapshot> existing = flows_.FindEntry(entry.id);
    if (!existing) return;
    existing->tcp.MergeEarlierState(entry.tcp);
    if (existing->flow_tag == tunnel::kUnknownFlowTag) existing->flow_tag = entry.flow_tag;
    if (flows_.ReplaceEntry(*existing)) return;
  }
}

void FlowImporter::ExpireImports(Time now) {
  std::erase_if(imports_, [&](const auto& entry) { return now >= entry.second.deadline; });
  flows_.SetImporting(
      std::ranges::any_of(imports_, [](const auto& entry) { return !entry.second.is_finished; }));
}

}  // namespace shardnat::host
