#include "slice/vm_locations.h"

#include <algorithm>

#include "slice/log_records.h"
#include "slice/vm_locations.pb.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

using tunnel::AttachmentMessage;

constexpr size_t kMaxVmsPerChunk = replication::kMaxRecordSize / sizeof(AttachmentMessage) - 1;

proto::VmLocationRecord DescribeLocations(const SliceOutput& worker, std::span<const VmId> vms) {
  proto::VmLocationRecord record;
  for (const VmId vm : vms) {
    if (const std::optional<AttachmentMessage> location = worker.FindVmLocation(vm)) {
      const Bytes bytes = wire::EncodeRecord(*location);
      record.mutable_attachments()->append(bytes.begin(), bytes.end());
    }
  }
  return record;
}

class VmLocationReader : public replication::SnapshotReader {
 public:
  VmLocationReader(const SliceOutput& worker, std::vector<VmId> vms)
      : worker_(worker), unread_vms_(std::move(vms)) {}

  bool IsFinished() const override { return unread_vms_.empty(); }

  size_t ReadChunk(Time /*now*/, MutableBytes chunk) override {
    const size_t count = std::min(kMaxVmsPerChunk, unread_vms_.size());
    const auto record = DescribeLocations(worker_, std::span(unread_vms_).last(count));
    unread_vms_.resize(unread_vms_.size() - count);
    return WriteRecord(kVmLocationRecordType, record, chunk);
  }

 private:
  const SliceOutput& worker_;
  std::vector<VmId> unread_vms_;
};

}  // namespace

replication::LogIndex LogVmLocation(const SliceOutput& worker, VmId vm, replication::Log& log) {
  return LogRecord(kVmLocationRecordType, DescribeLocations(worker, {&vm, 1}), log);
}

std::unique_ptr<replication::SnapshotReader> StartVmLocationSnapshot(const SliceOutput& worker,
                                                                     std::vector<VmId> vms) {
  return std::make_unique<VmLocationReader>(worker, std::move(vms));
}

absl::Status ApplyVmLocations(Bytes bytes, SliceOutput& worker) {
  proto::VmLocationRecord record;
  RETURN_IF_ERROR(ParseRecord(bytes, record));
  for (const auto& location :
       wire::DecodeRecords<AttachmentMessage>(AsBytes(record.attachments()))) {
    worker.AdoptVmLocation(location);
  }
  return absl::OkStatus();
}

}  // namespace shardnat::slice
