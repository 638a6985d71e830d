#include "store/vm_records.h"

#include <algorithm>
#include <map>

#include "base/mix_bits.h"
#include "store/keys.h"
#include "store/records.h"

namespace shardnat::store {
namespace {

// Of two writes at the same time, which only a loss of data allows, an attachment is the later.
auto GetWriteOrder(const VmRecord& record) {
  return std::tuple(record.write_time_us, !record.is_detached, record.move_counter, record.host);
}

bool MayBeForgotten(const VmRecord& record) { return record.is_detached && !record.is_retained; }

// Sets `page.records` to `records` without the oldest detaches.
void SetRecords(VmPage& page, VmPage::Records records) {
  std::vector<uint64_t> detach_times_us;
  for (const VmRecord& record : records) {
    if (MayBeForgotten(record)) detach_times_us.push_back(record.write_time_us);
  }
  if (detach_times_us.size() > kMaxDetachCountPerPage) {
    std::ranges::sort(detach_times_us, std::greater());
    page.forgotten_time_us =
        std::max(page.forgotten_time_us, detach_times_us[kMaxDetachCountPerPage]);
  }
  std::erase_if(records, [&](const VmRecord& record) {
    return MayBeForgotten(record) && record.write_time_us <= page.forgotten_time_us;
  });
  std::ranges::sort(records, std::less(), &VmRecord::id);
  page.records = std::make_shared<VmPage::Records>(std::move(records));
}

// Replaces the VM's record in `page`, and raises its write time above all others.
void PutRecord(VmPage& page, VmRecord record) {
  VmPage::Records records;
  for (const VmRecord& other : *page.records) {
    record.write_time_us = std::max(record.write_time_us, other.write_time_us + 1);
    if (other.id != record.id) records.push_back(other);
  }
  records.push_back(record);
  SetRecords(page, std::move(records));
}

bool IsReserved(const VmPage& page, const VmRecord& record) {
  const VmRecord* entry = page.FindRecord(record.id);
  return entry != nullptr && !entry->is_detached && entry->SharesAddressWith(record);
}

}  // namespace

const VmRecord* VmPage::FindRecord(VmId vm) const {
  const auto record = std::ranges::lower_bound(*records, vm, std::less(), &VmRecord::id);
  return record != records->end() && record->id == vm ? &*record : nullptr;
}

bool VmPage::operator==(const VmPage& other) const {
  return id == other.id && forgotten_time_us == other.forgotten_time_us &&
         revision == other.revision && (records == other.records || *records == *other.records);
}

VmPageId GetVmPageId(VmId vm) {
  return static_cast<VmPageId>((MixBits(ToNumber(vm)) >> 32) % kVmPageCount);
}

std::string GetVmPageKey(VmPageId id) { return MakeKey(kVmPageKeyPrefix, id); }

VmPageId GetReservationPageId(const VmRecord& record) {
  const uint64_t address = uint64_t{ToNumber(record.tenant)} << 32 | record.inside_address.value;
  return static_cast<VmPageId>((MixBits(address) >> 32) % kVmPageCount);
}

std::string GetReservationPageKey(VmPageId id) { return MakeKey(kReservationKeyPrefix, id); }

const VmRecord* FindVmRecord(const VmTable& table, VmId vm) {
  const VmPage* page = table.Find(GetVmPageId(vm));
  return page == nullptr ? nullptr : page->FindRecord(vm);
}

VmPage MergeVmPages(const VmPage& first, const VmPage& second) {
  VmPage::Records records;
  const auto add_records = [&](const VmPage& page, const VmPage& other_page, bool wins_ties) {
    for (const VmRecord& record : *page.records) {
      const VmRecord* other = other_page.FindRecord(record.id);
      // A page that has forgotten a later write once had this record, and has forgotten its detach.
      const bool is_latest =
          other == nullptr ? record.write_time_us > other_page.forgotten_time_us
                           : GetWriteOrder(record) > GetWriteOrder(*other) ||
                                 (wins_ties && GetWriteOrder(record) == GetWriteOrder(*other));
      if (is_latest) records.push_back(record);
    }
  };
  add_records(first, second, /*wins_ties=*/true);
  add_records(second, first, /*wins_ties=*/false);
  VmPage merged{first.id, std::max(first.forgotten_time_us, second.forgotten_time_us)};
  SetRecords(merged, std::move(records));
  return merged;
}

Transaction PlanVmRecord(const VmTable& table, VmRecord record) {
  const VmPageId page_id = GetVmPageId(record.id);
  const VmPage* stored_page = table.Find(page_id);
  VmPage page = stored_page != nullptr ? *stored_page : VmPage{page_id};
  Transaction transaction;
  if (const VmRecord* current = page.FindRecord(record.id); current && !current->is_detached) {
    VmRecord repetition = record;
    repetition.write_time_us = current->write_time_us;
    if (current->move_counter > record.move_counter || *current == repetition) return transaction;
  }
  PutRecord(page, record);
  AddCompareAndSwap(transaction, page, page.revision);
  return transaction;
}

Transaction PlanReservations(const ReservationTable& table, std::span<const VmRecord> records) {
  std::map<VmPageId, ReservationPage> changed_pages;
  for (const VmRecord& record : records) {
    const VmPageId id = GetReservationPageId(record);
    const ReservationPage* latest =
        changed_pages.contains(id) ? &changed_pages[id] : table.Find(id);
    ReservationPage page = latest != nullptr ? *latest : ReservationPage{{id}};
    if (IsReserved(page, record) != record.is_detached) continue;
    PutRecord(page, {record.id, record.write_time_us, record.is_detached, record.tenant,
                     record.inside_address});
    changed_pages[id] = std::move(page);
  }
  Transaction transaction;
  for (const auto& [id, page] : changed_pages) AddCompareAndSwap(transaction, page, page.revision);
  return transaction;
}

Transaction PlanSignedReservation(const ReservationTable& table, const VmRecord& record) {
  const VmPageId id = GetReservationPageId(record);
  const ReservationPage* stored = table.Find(id);
  ReservationPage page = stored != nullptr ? *stored : ReservationPage{{id}};
  Transaction transaction;
  if (IsReserved(page, record) && page.FindRecord(record.id)->is_retained &&
      page.FindRecord(record.id)->write_time_us >= record.write_time_us) {
    return transaction;
  }
  PutRecord(page, {.id = record.id,
                   .write_time_us = record.write_time_us,
                   .tenant = record.tenant,
                   .inside_address = record.inside_address,
                   .is_retained = true});
  AddCompareAndSwap(transaction, page, page.revision);
  return transaction;
}

std::vector<VmId> ListOtherReservers(const ReservationTable& table, const VmRecord& record) {
  std::vector<VmId> vms;
  const ReservationPage* page = table.Find(GetReservationPageId(record));
  if (page == nullptr) return vms;
  for (const VmRecord& entry : *page->records) {
    if (entry.id != record.id && !entry.is_detached && entry.SharesAddressWith(record)) {
      vms.push_back(entry.id);
    }
  }
  return vms;
}

}  // namespace shardnat::store
