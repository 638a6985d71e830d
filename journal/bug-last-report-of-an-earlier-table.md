# A live session expired early after two changes of buddy

**Found by** the simulator, in 1 of about 6,800 [amplified seeds](amplified-seeds.md) with overlapping faults. A UDP session ended before its idle timeout.

**Cause.** A shard became the buddy again within 500 ms, while it still kept its previous table for a last report. It translated a reply, and was replaced before
the owner's first request reached it. It answered that request from the previous table. The owner took this for the last report, and never learned of the reply.

**Fix.** A retired table's report is the last one only if the owner has had a report of that table while it was active. Otherwise the owner assumes unseen packets,
as for a buddy that never answers. Asking on would gain nothing: if the retired table was the right one, no further table ever retires.

**Test.** `LastReportTest.ReportOfAnEarlierTableHidesNoPacket`.

## A snapshot between two reports

**Found by** the simulator. A deposed owner reported from its old table, installed a snapshot, translated replies, and was replaced as the buddy, all before the
owner's next request. The retired table had reported while it was active, so its report counted as the last one, and two UDP sessions ended early.

**Fix.** A replica whose current table has sessions answers a request that names the retired table from the current one. The owner sees another generation, and assumes unseen packets.

**Wrong guess.** The recent changes to a buddy's replacement seemed to be the cause.

**Cost.** After a buddy gets a second snapshot, idle sessions end as late as after a takeover.

**Test.** `FastSliceTest.PacketBetweenABuddysSnapshotAndItsReplacementKeepsASessionAlive`.
