"""Failures that leave a replica or an engine with parts of two versions, and an error."""

import pytest
import torch
import torch.distributed as dist
from known import known_bug

import reshard
from reshard.torch import Subscriber, iter_weights

from .traits import publish


def lose_the_last_message_of_a_vote(store, model: str) -> int | None:
    """One rank's collective fails after the others' have ended, as when its neighbour dies just then."""
    gather = dist.all_gather_object

    def gather_and_fail(*arguments, **keywords) -> None:
        gather(*arguments, **keywords)
        raise RuntimeError("Connection closed by peer")

    with Subscriber(store, model, {"w": torch.zeros(2)}, group=dist.new_group()) as subscriber:
        subscriber.fetch(1)
        if dist.get_rank() == 0:
            with (
                pytest.MonkeyPatch.context() as patch,
                pytest.raises(reshard.Unavailable, match="stop serving"),
            ):
                patch.setattr(dist, "all_gather_object", gather_and_fail)
                subscriber.fetch(2)
        else:
            subscriber.fetch(2)
        return subscriber.version


@known_bug("rank-dies-in-the-vote", certain=True)
def test_the_survivors_of_a_death_in_the_vote_hold_one_version(ranks, store, model):
    for _ in range(2):
        publish(store, model, {"w": torch.ones(2)})
    assert len(set(ranks.run(lose_the_last_message_of_a_vote, model))) == 1


@known_bug("failed-iter-weights", certain=True)
def test_an_iteration_that_fails_has_yielded_nothing(store, model):
    publish(store, model, {"a": torch.ones(4), "b": torch.ones(4)})
    loaded = []
    with pytest.raises(reshard.Error):
        for name, _ in iter_weights(store, model, batch_bytes=16):
            loaded.append(name)
            store.close()
    assert not loaded
