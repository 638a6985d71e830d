#include "fastpath/native_fast_path.h"

#include "fastpath/delivery_relay.h"
#include "fastpath/probe_responder.h"
#include "fastpath/translator.h"

namespace shardnat::fastpath {

NativeFastPath::NativeFastPath(const TableSet& tables, uint32_t worker_index)
    : tables_(tables),
      cpu_(tables.GetTable<CpuEntry>().last(tables.settings().worker_count)[worker_index]) {}

Verdict NativeFastPath::ProcessDatagram(Time now, MutableBytes datagram, bool is_output_buffered) {
  Verdict verdict;
  Translator(*this, tables_.shard(), ToNanoseconds(now), verdict)
      .ProcessDatagram(datagram.data(), datagram.data() + datagram.size());
  if (verdict.is_probe) {
    verdict.outcome = AnswerProbe(*this, tables_.shard(), ToNanoseconds(now), datagram.data(),
                                  datagram.data() + datagram.size());
  }
  if (verdict.is_relayed) {
    verdict.outcome =
        RelayDelivery(tables_.shard(), datagram.data(), datagram.data() + datagram.size(), verdict);
  }
  // If the worker has stopped, its tables may lack a session, so routers must replay the datagram.
  const bool is_refused = verdict.outcome == Counter::kRefusedWithoutCredit;
  if (is_refused) verdict.outcome = RefuseFirstPacket(tables_, verdict);
  CountDatagram(tables_.shard(), cpu_, verdict.hop,
                is_output_buffered || is_refused || verdict.outcome == Counter::kPassedToWorker);
  CountOutcome(cpu_, verdict.outcome);
  return verdict;
}

Verdict NativeFastPath::ProcessPlainPacket(Time now, MutableBytes packet) {
  Verdict verdict;
  Translator(*this, tables_.shard(), ToNanoseconds(now), verdict)
      .ProcessPlainPacket(packet.data(), packet.data() + packet.size());
  CountOutcome(cpu_, verdict.outcome);
  return verdict;
}

}  // namespace shardnat::fastpath
