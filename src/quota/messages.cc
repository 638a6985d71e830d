#include "quota/messages.h"

#include <array>
#include <type_traits>

#include "base/variant.h"

namespace shardnat::quota {

std::optional<Message> ParseMessage(Bytes bytes) {
  if (bytes.size() < sizeof(MessageHeader)) return std::nullopt;
  Message message{.header = LoadUnaligned<MessageHeader>(bytes.data())};
  bytes = bytes.subspan(sizeof(MessageHeader));
  const auto take_value = [&bytes]<typename Value>(Value& value) {
    static_assert(std::has_unique_object_representations_v<Value>);
    if (bytes.size() < sizeof(Value)) return false;
    value = LoadUnaligned<Value>(bytes.data());
    bytes = bytes.subspan(sizeof(Value));
    return true;
  };
  while (!bytes.empty()) {
    std::optional<Entry> entry = MakeAlternative<Entry>(bytes.front());
    bytes = bytes.subspan(1);
    if (!entry || !std::visit(take_value, *entry)) return std::nullopt;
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
