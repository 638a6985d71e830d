"""Measures shardnat beside Linux NAT. docs/performance.md describes the method."""
