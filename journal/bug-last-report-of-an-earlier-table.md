# A live session expired early after two changes of buddy

**Found by** the simulator, in 1 of about 6,800 [amplified seeds](amplified-seeds.md) with overlapping faults. A UDP session ended before its idle timeout.

**Cause.** A shard became the buddy again within 500 ms, while it still kept its previous table for a last report. It translated a reply, and was replaced before
the owner's first request reached it. It answered that request from the previous table. The owner took this for the last report, and never learned of the reply.

**Fix.** A retired table's report is the last one only if the owner has had a report of that table while it was active. Otherwise the owner assumes unseen packets,
as for a buddy that never answers. Asking on would gain nothing: if the retired table was the right one, no further table ever retires.

**Test.** `LastReportTest.ReportOfAnEarlierTableHidesNoPacket`.
