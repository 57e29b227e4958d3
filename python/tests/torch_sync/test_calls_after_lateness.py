"""A late rank's call may pass for the others' next. That is right for a retry, and else leaves it behind."""

import contextlib

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from known import known_bug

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
        return Subscriber(store, model, {"w": weights}, group=dist.group.WORLD)

    reference = None if other.startswith("made later") else open_reference()
    if other.startswith("used"):
        reference.fetch(1)
    if other.endswith("after a restart"):
        reopen(policy, is_odd_one())
        policy.subscriber.fetch(1)
    if other.endswith("after a retry"):
        be_late(policy, not is_odd_one())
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
        "made later, after a retry",
    ],
)
def test_a_rank_that_stayed_behind_does_not_vote_for_another_subscriber(ranks, model, other):
    ranks.run(go_on_to_another_subscriber, model, other)


def restart_while_behind(store, model: str) -> bool:
    policy = Replica(store, model)
    be_late(policy, is_odd_one())
    # The late rank restarts its first subscriber, and the others go on to a second.
    reopen(policy, is_odd_one())
    reference = (
        Subscriber(store, model, {"w": torch.zeros(2)}, group=dist.group.WORLD) if not is_odd_one() else None
    )
    with contextlib.suppress(reshard.Timeout):
        (reference or policy.subscriber).fetch(2, timeout=PATIENT_S / 4)
    return bool(policy.weights.eq(2).all())


@known_bug("restart-passes-for-a-new-subscriber", certain=True)
def test_a_restart_of_a_rank_that_is_behind_is_no_new_subscriber(ranks, model):
    assert len(set(ranks.run(restart_while_behind, model))) == 1


def cross_with_equal_counts(store, model: str) -> None:
    policy, reference = Replica(store, model), Replica(store, model)
    be_late(policy, not is_odd_one())
    be_late(policy, is_odd_one())
    with pytest.raises(reshard.InvalidArgument, match="different subscribers"):
        (policy if is_odd_one() else reference).subscriber.fetch(2, timeout=PATIENT_S)
    assert policy.holds(1) and reference.holds(1)


def test_subscribers_stay_apart_when_a_retry_hides_who_is_behind(ranks, model):
    ranks.run(cross_with_equal_counts, model)


def go_on_to_a_save(store, model: str) -> None:
    replica = Replica(store, model)
    be_late(replica, is_odd_one())
    catch_up(replica, is_odd_one())
    writer = CheckpointWriter(store, f"{model}-other", timeout=PATIENT_S)
    dcp.save({f"rank{dist.get_rank()}": torch.ones(2)}, checkpoint_id="step-1", storage_writer=writer)


def test_a_rank_that_stayed_behind_catches_up_at_a_save(ranks, store, model):
    ranks.run(go_on_to_a_save, model)
    assert store.latest(f"{model}-other") == 3


def retry_and_reopen(store, model: str) -> None:
    replicas = [Replica(store, model), Replica(store, model)]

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
    # That rank may as well have gone on to a second subscriber, until the others have given up one call.
    catch_up(replica, dist.get_rank() != ODD_ONE + 1)
    assert replica.subscriber.fetch(2, timeout=PATIENT_S) == 2 and replica.holds(2)


def test_a_restart_by_a_rank_that_retried_costs_the_others_one_timeout(ranks, model):
    ranks.run(reopen_a_rank_that_retried, model)
