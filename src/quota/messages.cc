#include "quota/messages.h"

#include <array>
#include <type_traits>

namespace shardnat::quota {
namespace {

// Parses an entry whose type byte is `type`, and removes it from the front of `bytes`.
template <size_t kType = 0>
std::optional<Entry> ConsumeEntry(uint8_t type, Bytes& bytes) {
  if constexpr (kType == std::variant_size_v<Entry>) {
    return std::nullopt;
  } else {
    using Value = std::variant_alternative_t<kType, Entry>;
    static_assert(std::has_unique_object_representations_v<Value>);
    if (type != kType) return ConsumeEntry<kType + 1>(type, bytes);
    if (bytes.size() < sizeof(Value)) return std::nullopt;
    const auto value = LoadUnaligned<Value>(bytes.data());
    bytes = bytes.subspan(sizeof(Value));
    return value;
  }
}

}  // namespace

std::optional<Message> ParseMessage(Bytes bytes) {
  if (bytes.size() < sizeof(MessageHeader)) return std::nullopt;
  Message message{.header = LoadUnaligned<MessageHeader>(bytes.data())};
  bytes = bytes.subspan(sizeof(MessageHeader));
  while (!bytes.empty()) {
    const uint8_t type = bytes.front();
    bytes = bytes.subspan(1);
    const std::optional<Entry> entry = ConsumeEntry(type, bytes);
    if (!entry) return std::nullopt;
    message.entries.push_back(*entry);
  }
  return message;
}

void Outbox::FlushMessages(MessageHeader header, absl::FunctionRef<void(SliceId, Bytes)> send) {
  for (const auto& [destination, entries] : entries_) {
    std::array<uint8_t, kMaxMessageSize> buffer;
    StoreUnaligned(buffer.data(), header);
    size_t size = sizeof(header);
    for (const Entry& entry : entries) {
      if (size + 1 + sizeof(Entry) > buffer.size()) {
        send(destination, Bytes(buffer.data(), size));
        size = sizeof(header);
      }
      buffer[size++] = static_cast<uint8_t>(entry.index());
      std::visit(
          [&](const auto& value) {
            StoreUnaligned(&buffer[size], value);
            size += sizeof(value);
          },
          entry);
    }
    send(destination, Bytes(buffer.data(), size));
  }
  entries_.clear();
  entry_count_ = 0;
}

}  // namespace shardnat::quota
