# Tunnel datagrams from the uplink reached the workers

**Found by** a model tester's reading of the path without XDP. The test showed it with XDP too.

**Symptom.** A worker read a datagram that had arrived on `uplink.interface`, if XDP was off or the datagram was fragmented. Only the guide's `uplink.nft` stopped it.

**Cause.** Only the XDP program checked the interface, and it leaves fragments and packets with IP options to the kernel.

**Fix.** The workers' sockets have a filter on the interface's index. It truncates such a datagram, which then counts as malformed. A drop would have counted as
an overflow of the socket's buffer.

**Cost.** Without XDP too, a node whose `listen` address is on another interface cannot get its underlay traffic through `uplink.interface`.

**Bonds.** On a bond, a native XDP program sees the index of the member, so by reading its check never matched. It now has the indexes of the uplink's members too,
up to 15. The test machine has no bonding module, so the tests check the list with a bridge, and the program with a list.

**Tests.** `tests/e2e/test_uplink_filter.py`, `KernelFastPathTest.UplinkIncludesItsCurrentMembers` and `DropsTunnelDatagramsThatArriveOnTheUplink`.
Both fail with the bond fix reverted. The router's `UplinkCarriesNoTunnel` passed, so its frame now arrives on a member.
