# A restarted timer pass starved high session ids

A model tester found it by reading. `TimerArray::FireAllEarly` restarted the pass at id 0. Called more often than a pass takes, it
kept the later sessions from being probed or expired.

**Fix.** A running pass ends first, and one more follows.

Test: `TimerArrayTest.RepeatedFireAllEarlyStarvesNoId`.
