"""The calls of the core API, used as intended."""

import json
import logging
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis.extra.numpy import basic_indices

import reshard
from reshard import Shard

WHOLE = np.arange(48, dtype=np.float32).reshape(6, 8)


def publish(store, model, array=WHOLE, **options):
    with store.writer(model, [Shard("w", array)]) as writer:
        return writer.publish(**options).wait()


def open_ranks(store, model, shards_by_rank, run="run"):
    ranks, launch = len(shards_by_rank), store.launch()

    def open_rank(rank):
        return store.writer(model, shards_by_rank[rank], rank=rank, world_size=ranks, launch=launch, run=run)

    with ThreadPoolExecutor(ranks) as pool:
        return list(pool.map(open_rank, range(ranks)))


def rows(ranks, whole=WHOLE):
    step = -(-len(whole) // ranks)
    return [[Shard("w", whole[at : at + step], (at, 0), whole.shape)] for at in range(0, ranks * step, step)]


def test_rows_are_read_as_columns_of_a_fused_buffer(store, model):
    # Of four ranks, the last has no rows.
    commits = [writer.publish(step=41, meta={"step": 41}) for writer in open_ranks(store, model, rows(4))]
    assert [commit.wait() for commit in commits] == [1] * 4

    fused = np.zeros((6, 5), np.float32)
    reader = store.reader(model, [Shard("w", fused[:, :2], (0, 6)), Shard("w", fused[:, 2:], (0, 1))])
    with reader.stage() as staged:
        assert (staged.version, staged.meta, staged.ready()) == (1, {"step": 41}, True)
        assert not fused.any()
        staged.apply()
    assert np.array_equal(fused, WHOLE[:, [6, 7, 1, 2, 3]])


def test_arrays_may_change_as_soon_as_publish_returns(store, model):
    array = np.ones(1 << 20)
    with store.writer(model, [Shard("w", array)]) as writer:
        for value in (2, 3, 4):
            writer.publish()
            array[:] = value
    assert [np.unique(store.get(model, "w", version=number)).tolist() for number in (1, 2, 3)] == [
        [1],
        [2],
        [3],
    ]


def test_a_reader_follows_a_change_of_layout(store, model):
    out = np.zeros((6, 3), np.float32)
    reader = store.reader(model, [Shard("w", out, offset=(0, 2))])
    for version, ranks in ((1, 2), (2, 3)):
        for writer in open_ranks(store, model, rows(ranks, WHOLE * version), run=f"launch {version}"):
            writer.publish(step=version)
        assert reader.fetch(after=version - 1) == version
        assert np.array_equal(out, WHOLE[:, 2:5] * version)
    assert store.info(model, 1).layout != store.info(model, 2).layout


def test_the_number_of_copies_is_a_setting(store, model):
    assert store.configure(model, retain=2).copies == 2
    assert repr(store.configure(model, copies=3)).startswith("Settings(retain=2, durability='disk', copies=3")
    with pytest.raises(reshard.InvalidArgument, match="copies is 2 or 3, not 1"):
        store.configure(model, retain=9, copies=1)
    assert store.configure(model, copies=2) == (2, "disk")


def test_versions_pins_holds_and_retention(store, model):
    assert (store.latest(model), store.versions(model)) == (None, [])
    assert store.configure(model, retain=1, durability="memory") == (1, "memory")
    publish(store, model, pin="first")
    assert publish(store, model, WHOLE + 1, version=41) == 41
    with store.hold(model, 41) as held:
        publish(store, model, WHOLE + 2)
        assert (held.version, store.versions(model), store.latest(model)) == (41, [1, 41, 42], 42)
        assert np.array_equal(held.get("w"), WHOLE + 1)
    store.pin(model, "first", "again")
    store.unpin(model, "first")
    assert np.array_equal(store.get(model, "w", version="again"), WHOLE)
    eventually(lambda: store.versions(model) == [1, 42])
    with pytest.raises(reshard.Conflict):
        store.remove(model, "again")
    store.unpin(model, "again")
    assert model in store.models()
    store.remove_model(model)
    assert store.versions(model) == []


def eventually(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.mark.parametrize("text", ["[" * 130 + "]" * 130, "1" + "0" * 310], ids=["deep", "huge"])
def test_meta_may_be_any_json(store, model, text):
    store.writer(model, [Shard("w", WHOLE)]).publish(meta=json.loads(text)).wait()
    assert store.info(model).meta == json.loads(text)


def test_meta_that_pythons_parser_refuses_is_read_all_the_same(store, model, monkeypatch):
    depth, rest = 100_000, [{'a\\"]': -1.5e-3, "": None, "é": {}}, [], True, "{,:"]
    text = "[" * depth + "1" + "0" * 5000 + "," + json.dumps(rest, indent=1) + "]" * depth
    # Only a writer in another language could make this text.
    monkeypatch.setattr("reshard._writer.encode_meta", lambda _: text)
    store.writer(model, [Shard("w", WHOLE)]).publish().wait()
    meta = store.info(model).meta
    for _ in range(depth - 1):
        (meta,) = meta
    assert meta == [10**5000, rest]


def test_info_describes_a_version_and_its_aliases(store, model):
    began = time.time()
    writer = store.writer(model, [Shard("embed", WHOLE)], run="mine", aliases={"head": "embed"})
    writer.publish(meta={"step": np.int64(3), "note": "é"}, pin="p").wait()
    info = store.info(model)
    assert (info.version, info.meta, info.run, info.pins) == (1, {"step": 3, "note": "é"}, "mine", ("p",))
    assert info.time > began - 1
    assert info.nbytes == WHOLE.nbytes
    assert info.tensors == {"embed": ("embed", (6, 8), "f32", None), "head": ("head", (6, 8), "f32", "embed")}
    assert pickle.loads(pickle.dumps(info)) == info
    assert np.array_equal(store.get(model, "head"), WHOLE)


def test_staging_in_the_background(store, model):
    out = np.zeros_like(WHOLE)
    with store.reader(model, [Shard("w", out)]).stage(after=0, wait=False) as staged:
        with pytest.raises(reshard.Timeout):
            staged.wait(timeout=0.05)
        assert not staged.ready()
        publish(store, model)
        eventually(staged.ready)
        assert not out.any()
        assert staged.apply() == 1
    assert np.array_equal(out, WHOLE)


def test_other_arrays_with_the_same_boxes(store, model):
    writer = store.writer(model, [Shard("w", WHOLE)])
    writer.publish([Shard("w", WHOLE + 1)])
    writer.publish()
    writer.rebind([Shard("w", np.asfortranarray(WHOLE + 3))])
    writer.publish().wait()
    assert [store.get(model, "w", version, (0, 0)) for version in (1, 2, 3)] == [1, 0, 3]

    old, new, corner = np.zeros_like(WHOLE), np.zeros_like(WHOLE), np.zeros((2, 2), np.float32)
    reader = store.reader(model, [Shard("w", old)])
    with reader.stage() as staged:
        reader.rebind([Shard("w", new)])
        staged.apply()
        staged.copy([Shard("w", corner, offset=(4, 6))])
    assert not old.any()
    assert np.array_equal(new, WHOLE + 3)
    assert np.array_equal(corner, new[4:, 6:])


def test_get_indexes_as_numpy_does(store, model):
    tensor = np.arange(5 * 4 * 6).reshape(5, 4, 6)
    publish(store, model, tensor)

    @settings(derandomize=True, max_examples=300, deadline=None, suppress_health_check=list(HealthCheck))
    @given(basic_indices(tensor.shape, allow_newaxis=True).filter(lambda index: index is not None))
    def check(index):
        got = store.get(model, "w", index=index)
        assert got.flags.c_contiguous and got.flags.writeable
        np.testing.assert_array_equal(got, np.asarray(tensor[index]), strict=True)

    check()


def test_a_failure_that_nobody_saw_is_raised_once_by_close(store, model):
    publish(store, model, version=5)
    writer = store.writer(model, [Shard("w", WHOLE)])
    writer.publish(version=5)
    with pytest.raises(reshard.Conflict):
        writer.close()
    writer.close()


@pytest.mark.parametrize(
    ("fail", "cause"),
    [
        (lambda writer: writer.publish(step=41, meta={"step": object()}), "JSON"),
        (lambda writer: writer.publish([], step=41), "0 shards"),
        (lambda writer: writer.publish(step=41, timeout=-1), "timeout"),
        (lambda writer: (writer.abandon("out of data"), writer.publish(step=41)), "out of data"),
    ],
)
def test_a_rank_that_fails_in_python_ends_the_group(store, model, fail, cause):
    healthy, failing = open_ranks(store, model, rows(2))
    commit = healthy.publish(step=41)
    with pytest.raises(reshard.Error, match=cause):
        fail(failing)
    with pytest.raises(reshard.Error, match=f"rank 1.*{cause}"):
        commit.wait(timeout=60)
    with pytest.raises(reshard.Conflict):
        failing.publish(step=41)
    assert store.latest(model) is None


def test_closing_a_store_does_not_wait_for_its_own_idle_rank(cluster, model):
    for busy in (0, 1):
        store = reshard.connect(cluster.url)
        writers = open_ranks(store, model, rows(2), run=f"launch {busy}")
        writers[busy].publish(step=41)
        with pytest.raises(reshard.Conflict, match="its store was closed"):
            store.close(timeout=60)


def test_a_commit_outlives_its_writer_and_store(cluster, store, model):
    assert reshard.connect(cluster.url).writer(model, [Shard("w", WHOLE)]).publish().wait() == 1


def test_connect_logs_which_cluster_without_the_secret(cluster, caplog, monkeypatch):
    monkeypatch.delenv("RESHARD_URL")
    with caplog.at_level(logging.INFO, logger="reshard"), reshard.connect() as store:
        assert "from `reshard up`" in caplog.text
        assert cluster.url.split("//")[1].split("@")[0] not in caplog.text + repr(store)


def test_a_reader_without_its_node_warns_and_reads(cluster, model, caplog):
    out = np.zeros_like(WHOLE)
    with reshard.connect(cluster.url, socket="/nonexistent/socket") as store:
        publish(store, model)
        store.reader(model, [Shard("w", out)]).fetch()
        assert store.traffic().received > WHOLE.nbytes
    assert np.array_equal(out, WHOLE)
    assert [record.levelname for record in caplog.records if "no node" in record.message] == ["WARNING"]
