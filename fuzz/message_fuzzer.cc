// Runs the parsers of frames, control messages, keys and attachments.

#include "base/check.h"
#include "fuzz/fuzz_input.h"
#include "placement/map_transfer.h"
#include "quota/messages.h"
#include "replication/messages.h"
#include "wire/attachment.h"
#include "wire/frame.h"
#include "wire/keys.h"
#include "wire/published_state.h"

namespace shardnat::fuzz {
namespace {

placement::MapPointer MakeMap(MapVersion version) {
  placement::PlacementMap::Contents contents;
  contents.version = version;
  contents.slices = {{SliceId{0}, {{4}, 30}, 1}, {SliceId{1}, {{8}, 30}, 1}};
  contents.homes.assign(3, SliceId{static_cast<uint16_t>(version % 2)});
  contents.holdings = {{0, SliceId{static_cast<uint16_t>(1 - version % 2)}}};
  return placement::PlacementMap::Create(std::move(contents)).value();
}

void ParseMapMessages(Bytes bytes) {
  static const placement::MapPointer base = MakeMap(1);
  static const placement::MapPointer next = MakeMap(2);
  // The input is also a mask for valid encodings, which gets it past the first checks.
  for (std::string encoding : {std::string(), EncodeMap(*next),
                               EncodeMap(*next, placement::MapDetail::kWithHolders, base.get())}) {
    encoding.resize(std::max(encoding.size(), bytes.size()));
    for (size_t index = 0; index < bytes.size(); ++index) encoding[index] ^= bytes[index];
    const auto map = DecodeMap(encoding, base.get());
    SHARDNAT_CHECK(!map.ok() || placement::DecodeMap(EncodeMap(**map)).ok());
  }
  placement::MapServer server;
  server.SetMap(base);
  server.SetMap(next);
  placement::MapClient client(placement::MapDetail::kWithHolders);
  client.SetMap(base);
  client.RequireVersion(next->version());
  client.HandleChunk(bytes);
  server.HandleRequest(bytes, [&](Bytes chunk) { client.HandleChunk(chunk); });
}

void RunInput(FuzzInput input) {
  std::vector<uint8_t> bytes = input.TakeBytes();
  for (Bytes frames = bytes; const auto frame = wire::TakeFrame(frames);) {
    SHARDNAT_CHECK(frame->body.data() + frame->body.size() == frames.data());
  }
  for (Bytes items = bytes; const auto item = replication::TakeItem(items);) {
    SHARDNAT_CHECK(item->body.data() + item->body.size() == items.data());
  }
  replication::ParseMessage(bytes);
  replication::ParseSliceId(bytes);
  quota::ParseMessage(bytes);
  wire::DecodeShardState(bytes);
  wire::DecodeRouterState(bytes);
  wire::ParseKeyRing(AsStringView(bytes)).IgnoreError();
  wire::ParseAttachment(AsStringView(bytes)).IgnoreError();
  ParseMapMessages(bytes);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
