#include "store/slice_record.h"

namespace shardnat::store {

SliceRecord MakeResetRecord(SliceRecord record, ReplicaId owner) {
  ++record.generation;
  record.initial_epoch = ++record.epoch;
  ++record.reset_count;
  record.owner = owner;
  record.buddy.reset();
  return record;
}

}  // namespace shardnat::store
