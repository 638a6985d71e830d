#pragma once

#include <cstddef>

namespace shardnat::load {

// Makes malloc grow its heaps in large steps, and never shrink them. Otherwise each thread's arena
// calls mprotect() for every few pages, and the generators wait for each other's mmap lock.
void ConfigureHeap();

// Maps and touches `byte_count` bytes in the calling thread's arena, and leaves them free. The
// first access to a page can take milliseconds in a virtual machine. Needs ConfigureHeap().
void ReserveHeap(size_t byte_count);

}  // namespace shardnat::load
