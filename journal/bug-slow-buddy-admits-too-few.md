# A slow buddy admitted too few flows

A model reviewer of the tests' history found that the minimum of `SlowBuddyLimitsAdmissionButNotEstablishedFlows` had been lowered from
10,000 to 7,500. Without XDP it admitted 7,397.

**Cause.** The admission window adds what was committed recently. Late commits arrive in one burst when a lost segment is repaired,
so the window opened to nearly 700 records for a buddy that takes 500 a second. Two thirds of the sessions were committed after their
first packet had expired.

**Fix.** What was logged up to a time without an answering buddy does not widen the window. The scenario admits 19,441 flows, and 19,649
without XDP, and its minimum is 10,000 again.
