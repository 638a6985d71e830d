"""The promises as predicates over a History."""
