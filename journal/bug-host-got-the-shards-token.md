# A listed host without a token was sent the shards' admin token

**Found by** a model reviewer, by reading `operator.toml`'s defaults. Hosts are not trusted, and that token permits every call to shards and routers.

**Cause.** `host_admin_token_file` defaulted to `admin_token_file`.

**Fix.** It has no default. If `admin_token_file` is set, a host that is listed with a TCP address beyond loopback needs `token_file` or
`host_admin_token_file`, and the file is refused otherwise. Sending no token was rejected: the host would only appear as down.

**Cost.** A deployment that relied on the default must name a token before it upgrades the commands and the API.

**Test.** `OperatorConfigTest.HostWithoutATokenFileIsNotSentTheShardsToken`.
