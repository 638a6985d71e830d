#include "slice/vm_locations.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>

#include "slice/log_records.h"

namespace shardnat::slice {
namespace {

using tunnel::AttachmentMessage;

constexpr size_t kMaxVmsPerChunk = replication::kMaxRecordSize / sizeof(AttachmentMessage) - 1;

// A record is its type and an array of AttachmentMessage. Returns its size.
size_t WriteLocations(const SliceOutput& worker, std::span<const VmId> vms, MutableBytes output) {
  output.front() = kVmLocationRecordType;
  size_t size = 1;
  if (vms.size() > 1) worker.PrefetchVmLocations(vms);
  for (const VmId vm : vms) {
    if (const std::optional<AttachmentMessage> location = worker.FindVmLocation(vm)) {
      SHARDNAT_CHECK(size + sizeof(*location) <= output.size());
      StoreUnaligned(&output[size], *location);
      size += sizeof(*location);
    }
  }
  return size;
}

class VmLocationReader : public replication::SnapshotReader {
 public:
  VmLocationReader(const SliceOutput& worker, std::vector<VmId> vms)
      : worker_(worker), unread_vms_(std::move(vms)) {}

  bool IsFinished() const override { return unread_vms_.empty(); }

  size_t ReadChunk(Time /*now*/, MutableBytes chunk) override {
    const size_t count = std::min(kMaxVmsPerChunk, unread_vms_.size());
    const size_t size = WriteLocations(worker_, std::span(unread_vms_).last(count), chunk);
    unread_vms_.resize(unread_vms_.size() - count);
    return size;
  }

 private:
  const SliceOutput& worker_;
  std::vector<VmId> unread_vms_;
};

}  // namespace

replication::LogIndex LogVmLocation(const SliceOutput& worker, VmId vm, replication::Log& log) {
  std::array<uint8_t, 1 + sizeof(AttachmentMessage)> buffer;
  return log.Append({buffer.data(), WriteLocations(worker, {&vm, 1}, buffer)});
}

std::unique_ptr<replication::SnapshotReader> StartVmLocationSnapshot(const SliceOutput& worker,
                                                                     std::vector<VmId> vms) {
  std::ranges::copy(worker.ListRecentlyHeardVms(), std::back_inserter(vms));
  // A comparison sort of 40,000 VMs would stall the worker for milliseconds.
  boost::sort::spreadsort::integer_sort(
      vms.begin(), vms.end(), [](VmId vm, unsigned shift) { return ToNumber(vm) >> shift; });
  vms.erase(std::unique(vms.begin(), vms.end()), vms.end());
  return std::make_unique<VmLocationReader>(worker, std::move(vms));
}

absl::Status ApplyVmLocations(Bytes bytes, SliceOutput& worker) {
  if (bytes.size() % sizeof(AttachmentMessage) != 1) {
    return MakeInvalidArgument("a record of VM locations has {} bytes", bytes.size());
  }
  for (size_t offset = 1; offset < bytes.size(); offset += sizeof(AttachmentMessage)) {
    worker.AdoptVmLocation(LoadUnaligned<AttachmentMessage>(&bytes[offset]));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::slice
