# The host agent's child ignored SIGTERM

**Found by** a model tester of the hosts. `shardnat-store` stayed for 59 s after the signal.

**Cause.** It inherited the agent's blocked signals, which mattered once it kept the flow tables for a minute.

**Fix.** It clears its signal mask. **Test.** `test_child_of_a_stopped_agent_exits_on_sigterm`.
