// Feeds a slice arbitrary close notices. None may end a later connection or another VM's session.

#include "base/check.h"
#include "base/concatenate.h"
#include "fuzz/fuzz_input.h"
#include "slice/testing/single_slice_map.h"

namespace shardnat::fuzz {
namespace {

using slice::kInside;
using slice::kRemote;
using slice::kTenant;
using slice::kVm;
using tunnel::CloseNotice;

constexpr int kMaxMessageCount = 8;

// XORs the input into a notice of the session, so that a short input stays near it.
std::vector<uint8_t> TakeMessage(FuzzInput& input) {
  const tunnel::AttachmentMessage sender{{.vm = kVm, .tenant = kTenant}, kInside.address};
  const CloseNotice notice{
      {}, kRemote.address, kInside.port, kRemote.port, ToNumber(packet::Protocol::kTcp)};
  const auto original = ConcatenateBytes(wire::EncodeRecord(sender), wire::EncodeRecord(notice));
  std::vector<uint8_t> message = input.TakeBytes();
  for (size_t index = 0; index < std::min(message.size(), original.size()); ++index) {
    message[index] ^= original[index];
  }
  return message;
}

bool NamesSession(Bytes message, tunnel::ConnectionNumber number) {
  const auto sender = wire::DecodeRecord<tunnel::AttachmentMessage>(message);
  return sender && sender->attachment.vm == kVm &&
         std::ranges::any_of(wire::DecodeRecords<CloseNotice>(message.subspan(sizeof(*sender))),
                             [&](const CloseNotice& notice) {
                               return notice.inside_port == kInside.port &&
                                      notice.remote_address == kRemote.address &&
                                      notice.remote_port == kRemote.port &&
                                      notice.connection_number >= number;
                             });
}

void RunInput(FuzzInput input) {
  slice::ScriptedReplica owner(slice::kSliceA, {}, /*fast_path_capacity=*/64);
  owner.StartOwning();
  const auto number = tunnel::ConnectionNumber::Make(/*move_counter=*/0, /*counter=*/2);
  owner.ReceiveFromVm(slice::MakeSegment(packet::tcp::kSyn),
                      {.vm = kVm, .tenant = kTenant, .marks = {number}});
  owner.CommitLog();
  bool may_have_ended = false;
  size_t notice_count = 0;
  for (int count = 0; count < kMaxMessageCount && !input.IsEmpty(); ++count) {
    const std::vector<uint8_t> message = TakeMessage(input);
    may_have_ended |= NamesSession(message, number);
    notice_count += message.size() / sizeof(CloseNotice);
    owner.slice.HandleMessage(owner.now, {.topic = tunnel::Topic::kCloseNotices}, message);
    owner.RunAndCommit(100ms);
  }
  SHARDNAT_CHECK(may_have_ended || owner.slice.GetSessionCount() == 1);
  size_t ack_count = 0;
  for (const std::vector<CloseNotice>& acks : owner.close_acks) ack_count += acks.size();
  SHARDNAT_CHECK(ack_count <= notice_count);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  RunInput(FuzzInput({data, size}));
  return 0;
}

}  // namespace shardnat::fuzz
