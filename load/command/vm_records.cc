#include "load/command/vm_records.h"

#include <functional>

#include "operations/vm_recorder.h"
#include "os/parallel.h"

namespace shardnat::load {
namespace {

using operations::VmRecorder;

// A recorder stops at its first error, so an unavailable etcd costs only one timeout.
absl::Status WriteRecords(
    operations::OperatorClient& client, std::span<const tunnel::AttachmentToken> tokens,
    const std::function<void(VmRecorder&, const tunnel::AttachmentToken&)>& write_record) {
  constexpr size_t kThreadCount = 16;
  return os::RunInParallel(kThreadCount, [&](size_t first_index) {
    VmRecorder recorder(client);
    for (size_t index = first_index; index < tokens.size(); index += kThreadCount) {
      write_record(recorder, tokens[index]);
    }
    return recorder.GetError();
  });
}

}  // namespace

absl::Status RecordAttachments(operations::OperatorClient& client,
                               std::span<const tunnel::AttachmentToken> tokens) {
  return WriteRecords(client, tokens, &VmRecorder::RecordAttachment);
}

absl::Status RecordDetaches(operations::OperatorClient& client,
                            std::span<const tunnel::AttachmentToken> tokens) {
  return WriteRecords(client, tokens, &VmRecorder::RecordDetach);
}

}  // namespace shardnat::load
