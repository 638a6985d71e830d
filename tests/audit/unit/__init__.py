"""Shows that each check accepts a correct record and rejects a violation."""
