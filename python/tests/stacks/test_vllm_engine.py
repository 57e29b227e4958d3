"""The workers' side, against vLLM's real loaders on two ranks. An update must equal a cold start."""

import functools
import re
import socket

import pytest
from conftest import listed
from safetensors.torch import load_file

import reshard
from reshard.torch import Publisher

from . import rank
from .frozen import without
from .models import (
    gemma,
    llama,
    mixture,
    nudge,
)
from .pair import Pair

pytestmark = pytest.mark.xdist_group("vllm-engine")


@pytest.fixture(scope="module")
def pair(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("pair")
    # vLLM makes the groups that experts need only if its first model has some.
    mixture(0).save_pretrained(folder)
    pair = Pair()
    try:
        pair.run(rank.join, folder, folder / "meeting")
        yield pair
    finally:
        pair.stop()


@pytest.fixture
def publish(store, model, tmp_path):
    """Saves a model in a new folder, publishes the same tensors, and returns the version and the folder."""

    def publish(trainer, store=store):
        folder = tmp_path / str(len(list(tmp_path.iterdir())))
        trainer.save_pretrained(folder)
        with Publisher(store, model, load_file(folder / "model.safetensors")) as publisher:
            return publisher.publish().wait(), folder

    return publish


@pytest.fixture
def start(tmp_path):
    llama(0).save_pretrained(tmp_path / "start")
    return tmp_path / "start"


WAYS = {
    "planned": ({}, {"planned"}, (0.5, 0.6)),
    "awkward": ({"loader": rank.awkwardly}, {"planned", "whole"}, (0.5, 0.6)),
    "repacked": ({"repacks": True}, {"planned"}, (0.5, 0.6)),
    "moved": ({"repacks": "elsewhere"}, {"planned"}, (0.5, 0.6)),
    "refused": ({"loader": rank.combining, "repacks": True}, {"sliced", "whole"}, (0.5, 0.6)),
    "layerwise": ({"mode": "layerwise"}, {"sliced"}, (0.5, 0.6)),
    "little room": ({"loader": rank.awkwardly, "room": False}, {"planned", "streamed"}, (0.5, 0.6)),
    "no room": ({"mode": "layerwise", "loader": rank.computing, "room": False}, {"streamed"}, (1.0, 1.3)),
}


@pytest.mark.parametrize(("options", "ways", "share"), WAYS.values(), ids=WAYS)
def test_an_update_equals_a_cold_start(pair, store, model, publish, start, options, ways, share):
    pair.run(rank.boot, start, {"model": model}, **options)
    for seed in (1, 2):
        before, old = pair.run(rank.received), pair.run(rank.weights)
        trainer = llama(seed)
        trainer.save_pretrained(start.with_name(f"seed-{seed}"))
        # As a module, it has the tied head under a name of its own.
        with Publisher(store, model, trainer) as publisher:
            pair.run(rank.update, publisher.publish().wait())
        new = pair.run(rank.weights)
        assert new == pair.run(rank.weights_of, start.with_name(f"seed-{seed}"))
        assert sum(new[0][name] == it for name, it in old[0].items()) == (
            options.get("loader") is rank.combining
        )
        for earlier, later in zip(before, pair.run(rank.received), strict=True):
            # The first version can't come as a delta.
            assert (seed == 1) * share[0] <= (later - earlier) / store.info(model).nbytes <= share[1]
    assert pair.run(rank.ways) == [ways, ways]


def test_an_update_outdates_what_layers_have_derived_from_their_weights(pair, model, publish, start):
    """Mamba's mixer keeps a cast of a weight, and vision towers resized ones, until its counter moves."""
    pair.run(rank.boot, start, {"model": model})
    pair.run(rank.update, publish(llama(1))[0])
    before, _ = pair.run(rank.version_counters)
    pair.run(rank.update, publish(llama(2))[0])
    assert all(old < new for old, new in zip(before, pair.run(rank.version_counters)[0], strict=True))


def test_a_mixture_of_experts_equals_a_cold_start(pair, model, publish):
    (_, first), (version, second) = publish(mixture(0)), publish(mixture(1))
    pair.run(rank.boot, first, {"model": model})
    assert pair.run(rank.weights) != pair.run(rank.weights_of, second)
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, second)
    assert pair.run(rank.ways) == [{"planned"}] * 2


@pytest.mark.parametrize("way", ["planned", "repacked", "refused", "layerwise"])
def test_a_step_comes_as_a_delta_before_it_is_asked_for(pair, store, model, start, way):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    trainer = llama(1).bfloat16()
    with Publisher(store, model, trainer) as publisher:
        pair.run(rank.update, publisher.publish().wait())
        for _ in range(3):
            before, old = pair.run(rank.received), pair.run(rank.weights)
            nudge(trainer)
            version = publisher.publish().wait()
            pair.run(rank.wait_until_staged, version)
            assert pair.run(rank.weights) == old
            pair.run(rank.update, version)
            for earlier, later in zip(before, pair.run(rank.received), strict=True):
                assert later - earlier < 0.1 * store.info(model).nbytes
    trainer.save_pretrained(start.with_name("last"))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, start.with_name("last"))


@pytest.mark.parametrize("way", ["repacked", "refused", "layerwise"])
def test_even_a_first_version_is_staged_with_the_model_untouched(
    pair, own_cluster, model, publish, start, way
):
    init = {"model": model, "url": own_cluster.url, "timeout": 5}
    pair.run(rank.boot, start, init, **WAYS[way][0])
    old = pair.run(rank.weights)
    with reshard.connect(own_cluster.url) as store:
        version, folder = publish(llama(1), store)
    pair.run(rank.initialise, {**init, "version": version})
    pair.run(rank.wait_until_staged, version)
    assert pair.run(rank.weights) == old
    pair.run(rank.receive, version)
    # The load is only a copy, so it needs nothing of the cluster.
    with own_cluster.paused():
        pair.run(rank.finish)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_staged_version_is_not_taken_while_nobody_can_tell_if_it_was_removed(
    pair, own_cluster, model, publish, start
):
    init = {"model": model, "url": own_cluster.url}
    pair.run(rank.boot, start, init)
    old = pair.run(rank.weights)
    with reshard.connect(own_cluster.url) as store:
        version, _ = publish(llama(1), store)
        pair.run(rank.initialise, {**init, "version": version, "timeout": 5})
        pair.run(rank.wait_until_staged, version)
        store.remove(model, version)
    with own_cluster.paused():
        assert set(errors(pair, version)) <= {reshard.Timeout, reshard.Unavailable}
    assert pair.run(rank.weights) == old


def test_a_streamed_version_is_loaded_without_the_cluster(pair, own_cluster, model, publish, start):
    init = {"model": model, "url": own_cluster.url}
    pair.run(rank.boot, start, init, **WAYS["no room"][0])
    pair.run(rank.stream_in_batches, True)
    with reshard.connect(own_cluster.url) as store:
        version, folder = publish(llama(1), store)
        pair.run(rank.receive, version)
    pair.run(rank.initialise, {**init, "timeout": 1})
    with own_cluster.paused():
        assert [it.exception() for it in pair.start(rank.finish)] == [None, None]
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_version_that_cannot_be_spooled_is_refused_and_changes_nothing(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, **WAYS["no room"][0])
    pair.run(rank.stream_in_batches, False)
    old, (version, folder) = pair.run(rank.weights), publish(llama(1))
    assert errors(pair, version) == [reshard.Full] * 2
    pair.run(rank.stream_in_batches, True, False)
    assert errors(pair, version) == [reshard.Unavailable, reshard.Full]
    assert pair.run(rank.weights) == old
    pair.run(rank.stream_in_batches, True)
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_no_worker_starts_behind_the_front_end_that_has_no_guard(pair, start):
    with pytest.raises(reshard.InvalidArgument, match="VLLM_USE_RUST_FRONTEND=0"):
        pair.run(rank.boot_behind_rust, start)


def errors(pair, *versions):
    return [type(future.exception()) for future in pair.start(rank.update, *versions)]


@pytest.mark.parametrize("way", ["repacked", "layerwise", "no room"])
def test_a_missing_version_leaves_every_rank_as_it_was(pair, store, model, publish, start, way):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    old = pair.run(rank.weights)
    assert errors(pair, 1) == [reshard.NotFound] * 2
    assert pair.run(rank.weights) == old
    for seed in (1, 2):
        version, folder = publish(llama(seed))
        assert errors(pair, version + 1) == [reshard.NotFound] * 2
        assert errors(pair, "latest") == [reshard.InvalidArgument] * 2
        assert errors(pair, version, version + 1) == [reshard.Unavailable, reshard.NotFound]
        assert pair.run(rank.weights) == old
        pair.run(rank.update, version)
        old = pair.run(rank.weights)
        assert old == pair.run(rank.weights_of, folder)


def test_ranks_that_are_given_different_versions_take_neither(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model})
    old = pair.run(rank.weights)
    assert errors(pair, publish(llama(1))[0], publish(llama(2))[0]) == [reshard.InvalidArgument] * 2
    assert pair.run(rank.weights) == old


@pytest.mark.parametrize(
    "changes", [{"num_hidden_layers": 3}, {"hidden_size": 128}, {"num_hidden_layers": 1}]
)
def test_another_models_version_leaves_every_rank_as_it_was(pair, model, publish, start, changes):
    pair.run(rank.boot, start, {"model": model}, repacks=True)
    pair.run(rank.update, publish(llama(1))[0])
    old = pair.run(rank.weights)
    assert type(None) not in errors(pair, publish(llama(2, **changes))[0])
    assert pair.run(rank.weights) == old
    version, folder = publish(llama(3))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_layerwise_update_with_other_layers_is_refused_before_it_writes(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, mode="layerwise")
    old = pair.run(rank.weights)
    for layers in (1, 3):
        assert errors(pair, publish(llama(1, num_hidden_layers=layers))[0]) == [reshard.InvalidArgument] * 2
        assert pair.run(rank.weights) == old
    version, folder = publish(llama(2))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_version_that_vllms_loaders_would_take_in_part_is_refused(pair, store, model, start, mode):
    publish = functools.partial(publish_source, store, model)

    def without(part: str) -> dict:
        return {name: it for name, it in llama(1).state_dict().items() if part not in name}

    pair.run(rank.boot, start, {"model": model}, mode=mode)
    old, untied = pair.run(rank.weights), llama(1, tie_word_embeddings=False)
    for source in (
        without("0.self_attn.k_proj"),
        without("up_proj"),
        llama(1, intermediate_size=1024),
        untied,
    ):
        assert errors(pair, publish(source)) == [reshard.InvalidArgument] * 2
        assert pair.run(rank.weights) == old

    # A head that is stored by itself is taken for as long as it equals the embedding.
    untied.lm_head.weight.data.copy_(untied.model.embed_tokens.weight)
    pair.run(rank.update, publish(untied))
    new = pair.run(rank.weights)
    untied.lm_head.weight.data[-1, -1] += 1
    pair.run(rank.wait_until_staged, version := publish(untied))
    assert errors(pair, version) == [reshard.Unavailable, reshard.InvalidArgument]
    assert pair.run(rank.weights) == new != old


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_frozen_layer_keeps_its_repacked_weights(pair, store, model, publish, start, mode):
    trainer = llama(1)
    trainer.model.layers[0] = llama(0).model.layers[0].requires_grad_(False)
    pair.run(rank.boot, start, {"model": model}, mode=mode, repacks=True)
    pair.run(rank.update, without(store, model, publish_source(store, model, trainer), ["model.layers.0"]))
    assert pair.run(rank.weights) == pair.run(rank.weights_of, publish(trainer)[1])


def test_a_rollback_never_keeps_a_later_versions_frozen_layer(pair, store, model, start):
    pair.run(rank.boot, start, {"model": model})
    frozen = without(store, model, restoring := publish_source(store, model, llama(0)), ["model.layers.0"])
    pair.run(rank.update, frozen)
    expected = pair.run(rank.weights)
    pair.run(rank.update, publish_source(store, model, llama(1)))
    assert errors(pair, frozen) == [reshard.InvalidArgument] * 2
    for version in restoring, frozen:
        pair.run(rank.update, version)
    assert pair.run(rank.weights) == expected


def publish_source(store, model: str, source) -> int:
    with Publisher(store, model, source) as publisher:
        return publisher.publish().wait()


def test_replicas_with_one_host_name_and_process_id_are_listed_apart(pair, model, start):
    names = set()
    for _ in range(2):
        pair.run(rank.boot, start, {"model": model})
        names.update(pair.run(rank.listed_name))
    assert len(names) == 2


def test_the_first_version_after_a_dummy_start_must_be_whole_too(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, load_format="dummy")
    assert errors(pair, publish(llama(1, num_hidden_layers=1))[0]) == [reshard.InvalidArgument] * 2
    version, folder = publish(llama(2))
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_quantised_engine_needs_every_layers_weights_too(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, load_format="dummy")
    pair.run(rank.call_it_quantised)
    assert errors(pair, publish(llama(1, num_hidden_layers=1))[0]) == [reshard.InvalidArgument] * 2
    pair.run(rank.update, publish(llama(2))[0])


def test_an_update_whose_engine_was_given_to_another_model_does_not_finish(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model})
    pair.run(rank.receive, publish(llama(1))[0])
    pair.run(rank.initialise, {"model": f"{model}-other"})
    assert [type(it.exception()) for it in pair.start(rank.finish)] == [reshard.Conflict] * 2


def test_an_update_after_one_that_failed_in_a_fused_layer_is_whole(pair, store, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, mode="layerwise", loader=rank.stumbling)
    pair.run(rank.update, publish(llama(2))[0])
    version, folder = publish(llama(1))
    pair.run(rank.void_map)
    pair.run(rank.receive, version)
    pair.run(rank.stumble, 0, 1)
    assert [type(it.exception()) for it in pair.start(rank.finish)] == [OSError] * 2
    listed(store, model, {pair.run(rank.listed_name)[0]: None})
    pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


def test_a_first_load_that_fails_on_one_rank_is_taken_back_on_all(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model}, loader=rank.stumbling_unplanned)
    old, (version, _) = pair.run(rank.weights), publish(llama(1))
    pair.run(rank.receive, version)
    pair.run(rank.stumble, 1)
    assert [type(it.exception()) for it in pair.start(rank.finish)] == [reshard.Unavailable, OSError]
    assert pair.run(rank.weights) == old


@pytest.mark.parametrize("mode", ["direct", "layerwise"])
def test_a_tied_head_that_vllms_model_lacks_is_left_out(pair, store, model, tmp_path, mode):
    for seed in (0, 1):
        (trainer := gemma(seed)).save_pretrained(tmp_path / str(seed))
    pair.run(rank.boot, tmp_path / "0", {"model": model}, mode=mode)
    with Publisher(store, model, trainer) as publisher:
        pair.run(rank.update, publisher.publish().wait())
    assert pair.run(rank.weights) == pair.run(rank.weights_of, tmp_path / "1")


def test_an_older_version_than_the_staged_one_is_loaded(pair, model, publish, start):
    pair.run(rank.boot, start, {"model": model})
    versions = [publish(llama(seed)) for seed in (1, 2, 3)]
    for index in (0, 1, 0, 2, 2, 1):
        pair.run(rank.update, versions[index][0])
        assert pair.run(rank.weights) == pair.run(rank.weights_of, versions[index][1])
        if index == 0:
            pair.run(rank.wait_until_staged, versions[-1][0])


def test_an_outage_fails_an_update_whole_and_staging_goes_on_after_it(
    pair, own_cluster, model, publish, start
):
    init = {"model": model, "url": own_cluster.url, "timeout": 3}
    pair.run(rank.boot, start, init, repacks=True)
    old = pair.run(rank.weights)
    with reshard.connect(own_cluster.url) as store:
        version, _ = publish(llama(1), store)
        with own_cluster.paused():
            assert set(errors(pair, version)) <= {reshard.Timeout, reshard.Unavailable}
        assert pair.run(rank.weights) == old
        pair.run(rank.initialise, {**init, "timeout": None})
        pair.run(rank.update, version)
        own_cluster.kill(0)
        version, folder = publish(llama(2), store)
        pair.run(rank.wait_until_staged, version)
        pair.run(rank.update, version)
    assert pair.run(rank.weights) == pair.run(rank.weights_of, folder)


@pytest.mark.parametrize("way", ["planned", "layerwise", "no room"])
def test_a_replica_is_one_reader_with_the_version_that_its_model_holds(
    pair, store, model, publish, start, way
):
    pair.run(rank.boot, start, {"model": model}, **WAYS[way][0])
    name = pair.run(rank.listed_name)[0]
    assert re.fullmatch(rf"{socket.gethostname()}:{pair.run(rank.process_id)[0]}:\w{{8}}", name)
    listed(store, model, {name: None})
    first, _ = publish(llama(1))
    pair.run(rank.update, first)
    second, _ = publish(llama(2))
    pair.run(rank.receive, second)
    store.wait_applied(model, first, count=1)
    listed(store, model, {name: first})
    pair.run(rank.finish)
    listed(store, model, {name: second})

    assert errors(pair, second + 1) == [reshard.NotFound] * 2
    pair.run(rank.initialise, {"model": model})
    store.wait_applied(model, second, count=1)
    assert type(None) not in errors(pair, publish(llama(3, num_hidden_layers=3))[0])
    listed(store, model, {name: second})

    pair.run(rank.initialise, {"model": f"{model}-other"})
    listed(store, model, {})
    listed(store, f"{model}-other", {pair.run(rank.listed_name)[0]: None})
