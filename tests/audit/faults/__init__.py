"""Random faults and planned changes on a local cluster."""
