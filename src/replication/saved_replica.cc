#include "replication/saved_replica.h"

#include "base/status.h"
#include "replication/saved_replica.pb.h"
#include "store/keys.h"

namespace shardnat::replication {

std::string EncodeSavedReplica(const SavedReplica& replica) {
  proto::SavedReplica message;
  message.set_record(store::EncodeRecord(replica.record).value);
  message.set_revision(replica.record.revision);
  message.set_owned_epoch(replica.owned_epoch);
  message.set_resumption_count(replica.resumption_count);
  message.set_proposal_generation(replica.proposal_generation);
  message.set_offered_stream_epoch(replica.offered_stream.epoch);
  message.set_offered_stream_number(replica.offered_stream.number);
  message.set_contact_store_id(replica.contact_store_id);
  if (replica.offered_record.epoch != 0) {
    message.set_offered_record(store::EncodeRecord(replica.offered_record).value);
  }
  return message.SerializeAsString();
}

absl::StatusOr<SavedReplica> DecodeSavedReplica(SliceId slice, Bytes bytes) {
  proto::SavedReplica message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) {
    return MakeInvalidArgument("the saved replica of slice {} is malformed", ToNumber(slice));
  }
  SavedReplica replica{
      .owned_epoch = message.owned_epoch(),
      .resumption_count = message.resumption_count(),
      .proposal_generation = message.proposal_generation(),
      .offered_stream = {message.offered_stream_epoch(), message.offered_stream_number()},
      .contact_store_id = message.contact_store_id()};
  const std::string key = store::GetSliceKey(slice);
  ASSIGN_OR_RETURN(replica.record,
                   store::DecodeSliceRecord({key, message.record(), message.revision()}));
  if (message.has_offered_record()) {
    ASSIGN_OR_RETURN(replica.offered_record,
                     store::DecodeSliceRecord({key, message.offered_record()}));
  }
  return replica;
}

}  // namespace shardnat::replication
