# `whois` refused pasted dates, and trusted a revoked deletion

**Found by** a model tester of the operator's procedures, and by a review of the merge of replies.

**Dates.** `[10/Jan/2027:12:41:06 +0000]` from nginx and `... -0500 (EST)` from a mail header were refused. The parser now strips the brackets and the comment, and its error names these formats. Test: `WallTimeTest`.

**A false `end_time`.** A replaced buddy of 0.6.0 logged deletions that its owner had revoked. The merge ignored one only within 2 s of the owner's report, and a paused buddy logs it at any later time.
Now a deletion without a reason counts only if no log ends with a report of the session, or if a second log has it too. So `end_time` can be null where one log of 0.6.0 has a true end, which the field allows. Test: `MergeRepliesTest.IgnoresARevokedDeletionThatAPausedBuddyLogsLate`.
