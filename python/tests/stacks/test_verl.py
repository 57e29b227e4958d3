"""verl's own workers and servers, and vLLM's client for Ray."""

import asyncio
import contextlib
import functools
import json
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import hydra
import pytest
import torch

import reshard
from reshard._torch.tensors.boxes import whole_cut
from reshard._torch.tensors.mapped import Mapped
from reshard.torch import Publisher

from .models import llama, save
from .verl_job import THE_LINE

#: Ray asks the addresses at which clouds keep their metadata, so it gets a network with only loopback.
#: Its processes also end with the namespace.
ALONE = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
LORA = ["actor_rollout_ref.model.lora_rank=8", "actor_rollout_ref.model.lora.merge=true"]
NAME = "+actor_rollout_ref.rollout.checkpoint_engine.engine_kwargs.reshard.model=team-a"
ON_POLICY = "+actor_rollout_ref.rollout.checkpoint_engine.engine_kwargs.reshard.max_behind=0"
SMALL = [
    f"actor_rollout_ref.{it}"
    for it in (
        "rollout.name=vllm",
        "actor.ppo_micro_batch_size_per_gpu=1",
        "rollout.log_prob_micro_batch_size_per_gpu=1",
    )
] + ["algorithm.adv_estimator=grpo"]
FOLLOW = [
    "+actor_rollout_ref.rollout.checkpoint_engine.engine_kwargs.reshard.follow=true",
    "+actor_rollout_ref.rollout.engine_kwargs.vllm.middleware=reshard.vllm.Followed",
]


@pytest.fixture(autouse=True)
def no_ray_here():
    """This process has the machine's network, and most of Ray's calls would start Ray unasked."""
    with mock.patch("ray.init", side_effect=AssertionError("Ray starts only in `seen_by`")) as init:
        yield
    init.assert_not_called()


def seen_by(job: str, folder: Path, *arguments: str):
    save(llama(0), folder)
    command = [
        "sh",
        "-c",
        'ip link set lo up && exec "$@"',
        "-",
        sys.executable,
        "-m",
        f"stacks.{job}",
        folder,
    ]
    ran = subprocess.run(
        [*ALONE, *command, *arguments], cwd=Path(__file__).parents[1], stdout=subprocess.PIPE
    )
    assert ran.returncode == 0, ran.stdout.decode()
    return json.loads(re.search(rb"^seen (.*)", ran.stdout, re.MULTILINE)[1])


# The job starts six processes that each import verl or vLLM, which takes minutes on two cores.
@pytest.mark.timeout(1800)
@pytest.mark.parametrize(
    ("settings", "name"),
    [([], "policy"), ([*LORA, NAME, *FOLLOW], "team-a")],
    ids=["full", "lora-and-follow"],
)
def test_one_line_has_a_replica_follow_the_trainer(tmp_path, settings, name):
    syncs = seen_by("verl_job", tmp_path, THE_LINE, *settings)
    assert [it["step"] for it in syncs] == [0, 1, 2, 1, 2, 3]
    spanning = syncs[1]["spanning"]
    assert spanning["named"] == spanning["computed"] == [0, 1]
    for sync in syncs:
        assert sync["saved"]
        assert sync["label"] == sync["step"] and (sync["tokens"] == 60 or not settings)
        assert (sync["models"], sync["dtypes"]) == ([name], ["bf16"])
        # Every weight is the trainer's, bit for bit. A merged one may be rounded the other way.
        assert sync["roundings"] <= (1 if settings else 0)
        # The server also computes with them. One token's error can pass this bound by bf16's noise alone, so
        # these are mean errors.
        assert sync["after"] < 0.03 < sync["before"]


@pytest.mark.timeout(1800)
def test_a_whole_loop_trains_on_what_a_following_replica_generates(tmp_path):
    seen = seen_by("verl_loop", tmp_path, THE_LINE, *FOLLOW, ON_POLICY)
    assert seen["last"] == [4, 3, True]
    assert [it["checkpoint_engine/version"] for it in seen["steps"]] == [2, 3, 4]
    for step in seen["steps"]:
        assert step["training/off_policy/trajectory_staleness/max"] == 0 < step["actor/grad_norm"]
        # With the weights of the step before, this is 0.6 or more.
        assert step["training/rollout_logprobs_diff_mean"] < 0.1


@pytest.mark.parametrize(
    ("served", "stored"), [(["float16"], "f16"), (["float32"], "f32"), (["float16", "bfloat16"], "f32")]
)
def test_matrices_are_stored_in_the_dtype_that_the_replicas_name(store, model, served, stored):
    from reshard.verl.engine import CheckpointEngine

    replicas = [mock.Mock(**{"collective_rpc.remote.return_value": [{"dtype": it}]}) for it in served]
    trainer = SimpleNamespace(module=llama(0), engine_config=SimpleNamespace(strategy="fsdp2"))
    engine = CheckpointEngine(1, model)
    engine.configure_targets(replicas, [1] * len(replicas))
    # Ray doesn't run, so each answer stands for itself.
    with mock.patch("ray.get", lambda answers, timeout=None: answers):
        asyncio.run(engine.send_weights(trainer))
        engine._shutdown_trainer_engine()
    assert {it.dtype for it in store.info(model).tensors.values() if len(it.shape) > 1} == {stored}


@pytest.mark.parametrize("allowed", [False, True])
def test_a_nan_is_published_only_if_it_is_allowed(store, model, allowed):
    from reshard.verl.engine import CheckpointEngine

    trainer = SimpleNamespace(module=llama(0), engine_config=SimpleNamespace(strategy="fsdp2"))
    trainer.module.model.norm.weight.data[3] = torch.nan
    engine = CheckpointEngine(1, model, follow=True, allow_nonfinite=allowed)
    engine.configure_targets(
        [mock.Mock(**{"collective_rpc.remote.return_value": [{"dtype": "bfloat16"}]})], [1]
    )
    refusal = contextlib.nullcontext() if allowed else pytest.raises(reshard.Error, match=r"model\.norm")
    with mock.patch("ray.get", lambda answers, timeout=None: answers):
        with refusal:
            asyncio.run(engine.send_weights(trainer))
            assert store.latest(model) == 1
        engine._shutdown_trainer_engine()


def test_a_replaced_job_whose_replicas_change_leaves_the_model_to_its_successor(store, model):
    from reshard.verl.engine import CheckpointEngine

    trainer = SimpleNamespace(module=llama(0), engine_config=SimpleNamespace(strategy="fsdp2"))
    engine, replicas = CheckpointEngine(1, model), []

    def add_a_replica_and_sync() -> None:
        replicas.append(mock.Mock(**{"collective_rpc.remote.return_value": [{"dtype": "bfloat16"}]}))
        engine.configure_targets(replicas, [1] * len(replicas))
        asyncio.run(engine.send_weights(trainer))

    with mock.patch("ray.get", lambda answers, timeout=None: answers):
        for _ in range(2):
            add_a_replica_and_sync()
        with Publisher(store, model, llama(1)) as successor:
            successor.publish(step=100).wait()
            with pytest.raises(reshard.Conflict):
                add_a_replica_and_sync()
            assert successor.publish(step=101).wait() == 4
        engine._shutdown_trainer_engine()


@pytest.mark.parametrize("mode", ["sync", "colocate_async"])
def test_a_colocated_trainer_fails_at_the_start_with_the_setting_to_change(mode):
    from verl.trainer import main_ppo

    def start(*lines):
        with hydra.initialize_config_module("verl.trainer.config", version_base=None):
            config = hydra.compose("ppo_trainer", [*SMALL, *lines])
        with mock.patch.object(main_ppo, "run_ppo") as run:
            main_ppo.main(config)
        return run.called

    with pytest.raises(reshard.InvalidArgument, match=r"trainer\.v1\.trainer_mode=separate_async"):
        start(THE_LINE, f"trainer.v1.trainer_mode={mode}")
    assert start(f"trainer.v1.trainer_mode={mode}")
    assert start(THE_LINE, "trainer.v1.trainer_mode=separate_async")


def test_megatrons_shards_are_published_in_place_of_verls_export(store, model):
    """Megatron has an environment of its own, whose tests have the other half of this."""
    from reshard.verl.engine import CheckpointEngine

    own = {"linear_fc1.weight of chunk 0": torch.ones(4, 2), "router.weight of chunk 0": torch.ones(4, 2)}
    names = zip(["mlp.up_proj.weight", "mlp.gate.weight"], own, strict=True)
    shards = Mapped(own, {name: [(key, whole_cut((4, 2)))] for name, key in names})
    trainer = SimpleNamespace(
        module=[torch.nn.Identity()], engine_config=SimpleNamespace(strategy="megatron")
    )
    engine = CheckpointEngine(1, model, follow=True, rollout_dtype="bfloat16")
    with mock.patch("reshard.verl._megatron.shards_of", return_value=lambda: shards):
        asyncio.run(engine.send_weights(trainer))
    engine._shutdown_trainer_engine()
    dtypes = {name: it.dtype for name, it in store.info(model).tensors.items()}
    assert dtypes == {"mlp.up_proj.weight": "bf16", "mlp.gate.weight": "f32"}


def test_the_last_wait_syncs_again_if_its_version_is_lost(store, model):
    from verl.checkpoint_engine import CheckpointEngineManager

    from reshard.verl.engine import CheckpointEngine

    def losing_the_first(commit, timeout=None, *, saved=True):
        if (version := wait(commit, timeout, saved=saved)) == 1 and saved:
            raise reshard.Lost("its stores have died")
        return version

    trainer = SimpleNamespace(module=llama(0), engine_config=SimpleNamespace(strategy="fsdp2"))
    engine, wait = CheckpointEngine(1, model, follow=True), reshard.Commit.wait
    manager = mock.Mock(backend="reshard", _update_ticket=None)
    manager.update_weights = functools.partial(engine.send_weights, trainer)
    manager.actor_wg.world_size = 1
    manager.actor_wg.execute_checkpoint_engine = lambda it: [asyncio.to_thread(getattr(engine, it[0]))]
    with mock.patch.object(reshard.Commit, "wait", losing_the_first):
        asyncio.run(manager.update_weights(global_steps=7))
        CheckpointEngineManager.wait_for_weight_update(manager)
    assert ((info := store.info(model)).version, info.step, info.saved) == (2, 7, True)
    engine._shutdown_trainer_engine()


def test_vllms_client_for_ray_drives_an_actor(tmp_path):
    first, second = seen_by("ray_job", tmp_path)
    assert first[0] == first[1] != second[0] == second[1]


def test_a_process_that_only_imports_verl_pays_nothing():
    program = """
import sys, verl
assert "reshard.verl" in sys.modules and not {"verl.checkpoint_engine", "vllm"} & set(sys.modules)
from verl.checkpoint_engine import CheckpointEngineRegistry
try:
    CheckpointEngineRegistry.new("reshard", bucket_size=1, modle="policy")
except ValueError as error:
    print(error)
"""
    assert "has no setting 'modle'" in subprocess.check_output([sys.executable, "-c", program], text=True)


@pytest.mark.parametrize("aborts", [0, 1])
def test_a_partial_rollout_has_the_steps_of_its_first_and_last_tokens(aborts):
    from verl.workers.rollout.llm_server import FullyAsyncLLMServerClient
    from verl.workers.rollout.replica import TokenOutput

    steps = {"global_steps": 3, "min_global_steps": 3, "max_global_steps": 5}
    server, client = mock.Mock(), FullyAsyncLLMServerClient(mock.MagicMock(), mock.Mock())
    # A replica that is further on has aborted it before its first token.
    parts = [TokenOutput(token_ids=[], stop_reason="aborted", extra_fields={"global_steps": 6})] * aborts
    parts.append(TokenOutput(token_ids=[7, 8], extra_fields=steps))
    server.generate.remote = mock.AsyncMock(side_effect=parts)
    client._acquire_server = mock.AsyncMock(return_value=("it", server))
    client._release_server = mock.Mock()
    answer = asyncio.run(client.generate("it", prompt_ids=[5], sampling_params={"max_tokens": 2}))
    assert steps.items() <= answer.extra_fields.items()


def test_a_driver_counts_its_replicas_lag_itself_and_asks_only_those_that_it_has_now():
    from reshard.verl import _fleet
    from reshard.verl.engine import CheckpointEngine

    def cut_off_replica():
        status = SimpleNamespace(ready=True, version=1, error="the cluster is away")
        server = SimpleNamespace(
            _reshard=SimpleNamespace(first_version=1, follower=mock.Mock(status=lambda: status))
        )
        remote = mock.AsyncMock(side_effect=lambda call, *arguments: call(server, *arguments))
        return SimpleNamespace(__ray_call__=SimpleNamespace(remote=remote))

    def on_the_rank(methods, **keywords):
        getattr(engine, methods[0])(**{key: it[0] for key, it in keywords.items()})
        return []

    def sync(version):
        replicas = [cut_off_replica()]
        manager._collect_vllm_targets.return_value = replicas, [1], []
        manager._merge_sync_metrics.return_value = {"checkpoint_engine/version": version}
        asyncio.run(fleet.publish(version))
        assert engine._client.server_handles[0] is replicas[0]

    engine, manager = CheckpointEngine(1 << 20, follow=True), mock.MagicMock()
    manager.actor_wg.world_size, manager.actor_wg.execute_checkpoint_engine = 1, on_the_rank
    fleet = _fleet._Fleet(manager, {"max_behind": 1, "timeout": 0})
    sync(1)
    sync(2)
    with pytest.raises(TimeoutError, match="the cluster is away"):
        sync(3)
