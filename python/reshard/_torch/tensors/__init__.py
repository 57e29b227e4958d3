"""What a module or a state dict holds on one rank, and how it maps to the core's shards."""
