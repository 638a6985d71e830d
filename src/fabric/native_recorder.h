#pragma once

#include "base/bytes.h"
#include "fabric/forwarder.h"
#include "fabric/table_set.h"

namespace shardnat::fabric {

// Runs SendRecorder outside the kernel, as the CPU `cpu_index`, which no other thread may use.
inline void RecordDatagram(const TableSet& tables, uint32_t cpu_index, Time now, Bytes body,
                           Verdict& verdict) {
  struct NativeMemory {
    CopyChunk* GetChunk(uint32_t index) const { return &chunks[index]; }
    bool CopyBody(size_t size, uint8_t* destination) const {
      std::memcpy(destination, body.data(), size);
      return true;
    }

    std::span<CopyChunk> chunks;
    Bytes body;
  } memory{tables.chunks, body};
  verdict.body_size = body.size();
  SendRecorder(memory, *tables.router, tables.cpus[cpu_index], cpu_index)
      .RecordDatagram(now.time_since_epoch().count(), verdict);
}

}  // namespace shardnat::fabric
