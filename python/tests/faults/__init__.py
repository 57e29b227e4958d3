"""Real nodes and clients on hosts of their own, under faults. `rig` builds the cluster."""
