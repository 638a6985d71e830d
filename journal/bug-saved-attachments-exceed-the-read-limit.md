# An agent could not read its own saved attachments

**Found by** a model tester of the operator's procedures. After 1,547 attaches with 16 local prefixes each, the agent did not start: its file exceeded 1 MiB.

**Cause.** It read that file with the limit for configurations, and saved it with none.

**Fix.** The file's limit is 256 MiB, which 16,384 VMs cannot reach. VMs without a device now count towards that maximum. A save refuses a line that a start could not read.

**Test.** `VmChangesTest.FileAboveTheLimitOfAConfigurationSurvivesARestart`.
