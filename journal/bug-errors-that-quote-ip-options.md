# ICMP errors that quoted IP options were dropped

**Found by** a model trial of 0.3.0.

**Symptom.** A VM that sent with Record Route or Timestamp got no Port Unreachable or Time Exceeded error. Linux NAT delivers them.

**Cause.** Linux fills in these options while it parses a packet, and updates the header checksum only when it forwards it. An error
therefore quotes a header whose checksum is stale, and the parser demanded a valid one, as RFC 5508 REQ-3 advises.

**Fix.** The checksum of a quoted header with options is not verified. The ICMP checksum still covers the quote.

**Test.** `test_error_that_quotes_ip_options_reaches_the_vm`, which times out on 0.5.0.
