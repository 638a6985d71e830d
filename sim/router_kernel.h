#pragma once

#include "fabric/router.h"
#include "sim/kernel.h"
#include "sim/options.h"

namespace shardnat::sim {

// The tables of one run of a routed router, and the XDP program that forwards from them.
class RouterKernel final : public Kernel {
 public:
  // The program takes the datagrams for `endpoint`. The references must outlive the kernel.
  RouterKernel(const Options& options, const fabric::Settings& settings, Endpoint endpoint,
               Worker& worker, Network& network);

  const fabric::TableSet& tables() const { return tables_; }
  bool TakeDatagram(Endpoint source, Endpoint destination, Network::Buffer& datagram) override;
  // Returns false to pass `packet` on to the uplink device.
  bool TakePlainPacket(Bytes packet);

 private:
  struct Record {
    enum class Type : uint8_t { kDatagram, kPlainPacket, kWakeup };

    Type type = Type::kWakeup;
    Time arrival_time;
    Endpoint source;
    Network::Buffer bytes;
  };

  bool HasExpired() const;
  // Returns false for Outcome::kPassedToKernel. `body` is the part of `input` to forward.
  bool ApplyVerdict(fabric::Verdict& verdict, Record::Type type, Endpoint source, Bytes input,
                    Bytes body);
  void PassRecords(Time now, std::span<const Record> records);

  const Endpoint endpoint_;
  Worker& worker_;
  Network& network_;
  nat::Arena arena_;
  const fabric::TableSet tables_;
  KernelQueue<Record> queue_;
};

}  // namespace shardnat::sim
