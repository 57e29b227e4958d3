"""Versions of a trainer that lacks parts of the model."""

from reshard._torch.tensors.frozen import is_within
from reshard.torch import Publisher, iter_weights


def without(store, model: str, version: int, frozen: list[str]) -> int:
    """Publish a version again, without these parts."""
    tensors = dict(iter_weights(store, model, version, keep=lambda name: not is_within(name, frozen)))
    with store.hold(model, version) as held:
        files = held.files()
    with Publisher(store, model, tensors, frozen=frozen, files=files) as publisher:
        return publisher.publish().wait()
