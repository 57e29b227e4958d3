"""The handling of torch's tensors that `reshard.torch` and the adapters of engines and trainers share."""
