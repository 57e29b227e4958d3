"""Writers that follow each other: which launch may open again, and what it remembers of its steps."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard
from reshard import Shard

PATIENCE = 120


def open_all(store, model, launch, ranks=2):
    def open_rank(rank):
        shards = [Shard("w", np.zeros(1), (rank,), (ranks,))]
        return store.writer(model, shards, rank=rank, world_size=ranks, launch=launch, timeout=PATIENCE)

    with ThreadPoolExecutor(ranks) as pool:
        return list(pool.map(open_rank, range(ranks)))


def commit(writers, step):
    (version,) = {it.wait(PATIENCE) for it in [writer.publish(step=step) for writer in writers]}
    return version


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("had_a_group", [True, False])
def test_a_replaced_trainer_takes_the_model_back_only_with_a_new_launch(
    cluster, store, model, ranks, had_a_group
):
    with reshard.connect(cluster.url) as woken:
        launch = woken.launch() if ranks > 1 else None
        old = open_all(woken, model, launch, ranks)
        old[0].abandon("a first failure")
        old = open_all(woken, model, launch, ranks)
        assert commit(old, 1) == 1
        if not had_a_group:
            old[0].abandon("a second one")
        live = open_all(store, model, store.launch())
        with pytest.raises(reshard.Conflict):
            commit(old[:1], 2)
        for _ in range(2):
            with pytest.raises(reshard.Conflict, match="should stop") as refusal:
                open_all(woken, model, launch, ranks)
            assert refusal.value.code == "launch_replaced"
        assert commit(live, 1000) == 2
        assert commit(open_all(woken, model, woken.launch(), ranks), 3) == 3


def keep_open(woken, model, replace):
    old = open_all(woken, model, None, 1)
    commit(old, 1)
    return old, replace()


def leave_by_an_error(woken, model, replace):
    with contextlib.suppress(reshard.Timeout), open_all(woken, model, None, 1)[0] as old:
        commit([old], 1)
        woken.wait_applied(model, 1, count=1, timeout=0)
    return old, replace()


def close_in_good_order(woken, model, replace):
    old, live = keep_open(woken, model, replace)
    old[0].close()
    return old, live


@pytest.mark.parametrize("go_on", [keep_open, leave_by_an_error, close_in_good_order])
def test_a_woken_single_rank_does_not_take_the_model_back(cluster, store, model, go_on):
    with reshard.connect(cluster.url) as woken:
        _old, live = go_on(woken, model, lambda: open_all(store, model, None, 1))
        with pytest.raises(reshard.Conflict) as refusal:
            open_all(woken, model, None, 1)
        assert refusal.value.code == "launch_replaced"
        assert commit(live, 1000) == 2


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_trainer_that_has_claimed_takes_the_model_back_only_by_claiming(cluster, store, model, ranks):
    with reshard.connect(cluster.url) as woken:
        woken.claim(model)
        live = open_all(store, model, store.launch())
        with pytest.raises(reshard.Conflict, match=r"store\.claim"):
            open_all(woken, model, woken.launch(), ranks)
        assert commit(live, 1000) == 1
        woken.claim(model)
        with pytest.raises(reshard.Conflict, match="a later launch"):
            commit(live[:1], 1001)
        assert commit(open_all(woken, model, launch := woken.launch(), ranks), 1001) == 2
    with reshard.connect(cluster.url) as reconnected:
        assert commit(open_all(reconnected, model, launch, ranks), 1002) == 3


def test_a_claim_needs_a_models_name(store):
    for name in ("", 7):
        with pytest.raises(reshard.InvalidArgument, match="model"):
            store.claim(name)


def test_single_ranks_take_turns_by_drawing_launches(cluster, model):
    def take_turns(first):
        with reshard.connect(cluster.url) as store:
            shards = [Shard("w", np.zeros(1 << 20))]
            reader = store.reader(model, shards)
            for version in range(first, 21, 2):
                # That ends at the commit, while the other still waits for the saving.
                if version > 1:
                    reader.fetch(after=version - 2, timeout=PATIENCE)
                with store.writer(model, shards, launch=store.launch()) as writer:
                    assert writer.publish().wait(PATIENCE) == version

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(take_turns, [1, 2]))


def test_steps_that_a_closed_writer_refuses_count_too(store, model):
    launch = store.launch()
    (writer,) = open_all(store, model, launch, 1)
    commit([writer], 1)
    writer.close()
    for step in (2, 0, 1):
        with pytest.raises(reshard.InvalidArgument, match="closed"):
            writer.publish(step=step)
    with pytest.raises(reshard.InvalidArgument, match="step 0 after step 2"):
        open_all(store, model, launch, 1)


@pytest.mark.parametrize(
    ("refused", "step", "is_level"), [([], 100, True), ([], 110, True), ([110], 120, False)]
)
def test_abandoning_a_launchs_first_publish_stands_for_one_step(store, model, refused, step, is_level):
    launch = store.launch()
    publishing, abandoning = open_all(store, model, launch)
    abandoning.abandon("out of memory")
    for earlier in [100, *refused]:
        with pytest.raises(reshard.Conflict):
            commit([publishing], earlier)
    for pending in [writer.publish(step=step) for writer in open_all(store, model, launch)]:
        if is_level:
            assert pending.wait(PATIENCE) == 1
        else:
            with pytest.raises(reshard.InvalidArgument, match="began their launch at step 100 and step 120"):
                pending.wait(PATIENCE)
