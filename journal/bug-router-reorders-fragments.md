# The router reordered a reply's fragments

A model tester of the clients sent bursts of 200 KB of fragmented UDP replies, with no fault. 10% to 30% were dropped as
`fragment_timeout`. It was a regression of [the distance rule](bug-fragments-of-two-flows.md).

**Cause.** The router's XDP program forwarded the short last fragment at once, and passed the long ones to the worker for splitting.
The last fragment overtook the rest by the worker's whole queue, which is more than the 64 fragments that the rule allows.

**Fix.** Every inbound fragment goes through the worker.

**Cost.** Short fragments use the worker's time too, and wait while the worker is stopped.

Tests: `tests/e2e/test_fragment_bursts.py`, `KernelForwarderTest.FragmentsOfAReplyReachTheWorkerInOrder`.
