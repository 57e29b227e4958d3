"""A late rank's call may pass for the others' next. That is right for a retry, and else leaves it behind."""

from functools import partial

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp

import reshard
from reshard.torch import CheckpointWriter, Subscriber

from .test_calls import ODD_ONE, PATIENT_S, Replica, is_odd_one, two_versions  # noqa: F401

pytestmark = pytest.mark.usefixtures("two_versions")


def be_late(replica: Replica, late: bool) -> None:
    """The other ranks make two fetches, and the late ones make one."""
    if not late:
        with pytest.raises(reshard.Timeout):
            replica.subscriber.fetch(1, timeout=0)
    dist.barrier()
    assert replica.subscriber.fetch(1, timeout=PATIENT_S) == 1


def catch_up(replica: Replica, late: bool) -> None:
    """The late ranks' second fetch, which meets whatever the others do next."""
    if late:
        with pytest.raises(reshard.Timeout, match="given up"):
            replica.subscriber.fetch(2, timeout=PATIENT_S)
    assert replica.weights.eq(1).all()


def reopen(replica: Replica, here: bool) -> None:
    if here:
        replica.subscriber.close()
        replica.subscriber = replica.open()


def go_on_to_another_subscriber(store, model: str, other: str) -> None:
    policy, weights = Replica(store, model), torch.zeros(2)

    def open_reference() -> Subscriber:
        return Subscriber(store, model, {"w": weights}, name="reference", group=dist.group.WORLD)

    reference = None if other.startswith("made later") else open_reference()
    if other.startswith("used"):
        reference.fetch(1)
    if other.endswith("after a restart"):
        reopen(policy, is_odd_one())
        policy.subscriber.fetch(1)
    be_late(policy, is_odd_one())
    if other.endswith("as it restarts"):
        reopen(policy, is_odd_one())
    catch_up(policy, is_odd_one())
    with reference or open_reference() as subscriber:
        assert subscriber.fetch(2, timeout=PATIENT_S) == 2 and weights.eq(2).all()
    assert policy.weights.eq(1).all()


@pytest.mark.parametrize(
    "other",
    [
        "used",
        "unused",
        "made later",
        "used, after a restart",
        "used, as it restarts",
    ],
)
def test_a_rank_that_stayed_behind_does_not_vote_for_another_subscriber(ranks, model, other):
    ranks.run(go_on_to_another_subscriber, model, other)


def restart_while_behind(store, model: str) -> None:
    policy, weights = Replica(store, model), torch.zeros(2)
    be_late(policy, is_odd_one())
    # The late rank restarts its first subscriber, and the others go on to a second.
    reopen(policy, is_odd_one())
    catch_up(policy, is_odd_one())
    with Subscriber(store, model, {"w": weights}, name="reference", group=dist.group.WORLD) as reference:
        assert reference.fetch(2, timeout=PATIENT_S) == 2
    assert policy.weights.eq(1).all() and weights.eq(2).all()


def test_a_restart_of_a_rank_that_is_behind_is_no_new_subscriber(ranks, model):
    ranks.run(restart_while_behind, model)


def cross_with_equal_counts(store, model: str, is_made_later: bool) -> None:
    policy, weights = Replica(store, model), torch.zeros(2)
    make = partial(Subscriber, store, model, {"w": weights}, name="reference", group=dist.group.WORLD)
    if not is_made_later:
        (reference := make()).fetch(1)
    be_late(policy, not is_odd_one())
    be_late(policy, is_odd_one())
    with pytest.raises(reshard.InvalidArgument, match=r"different calls.*'policy'.*'reference'"):
        (policy.subscriber if is_odd_one() else make() if is_made_later else reference).fetch(2)
    assert policy.holds(1) and weights.eq(0 if is_made_later else 1).all()
    assert is_made_later or reference.version == 1


@pytest.mark.parametrize("is_made_later", [False, True])
def test_subscribers_stay_apart_when_a_retry_hides_who_is_behind(ranks, model, is_made_later):
    ranks.run(cross_with_equal_counts, model, is_made_later)


def go_on_to_a_save(store, model: str) -> None:
    store.claim(f"{model}-other")
    replica = Replica(store, model)
    be_late(replica, is_odd_one())
    catch_up(replica, is_odd_one())
    writer = CheckpointWriter(store, f"{model}-other", after=2, timeout=PATIENT_S)
    dcp.save({f"rank{dist.get_rank()}": torch.ones(2)}, checkpoint_id="step-1", storage_writer=writer)


def test_a_rank_that_stayed_behind_catches_up_at_a_save(ranks, store, model):
    ranks.run(go_on_to_a_save, model)
    assert store.latest(f"{model}-other") == 3


def retry_and_reopen(store, model: str) -> None:
    replicas = [Replica(store, model), Replica(store, model, "reference")]

    def fetch_all(version: int) -> None:
        for replica in replicas:
            assert replica.subscriber.fetch(version) == version and replica.holds(version)

    be_late(replicas[0], is_odd_one())
    fetch_all(2)
    for replica in replicas:
        reopen(replica, is_odd_one())
    fetch_all(1)
    be_late(replicas[0], is_odd_one())
    fetch_all(2)


def test_a_retry_by_the_ranks_that_timed_out_works_before_and_after_a_restart(ranks, model):
    ranks.run(retry_and_reopen, model)


def reopen_a_rank_that_retried(store, model: str) -> None:
    replica = Replica(store, model)
    be_late(replica, is_odd_one())
    reopen(replica, dist.get_rank() == ODD_ONE + 1)
    assert replica.subscriber.fetch(2, timeout=PATIENT_S) == 2 and replica.holds(2)


def test_a_restart_by_a_rank_that_retried_costs_the_others_nothing(ranks, model):
    ranks.run(reopen_a_rank_that_retried, model)
