#pragma once

namespace handoff {

// Makes the allocator ask for transparent huge pages once the heap is large. The scheduler reads its tables at random,
// and with small pages most reads of a large job also miss the TLB. Call it before the process starts a thread.
void enable_huge_pages();

}  // namespace handoff
