"""A collective on the job's own group has no timeout, and pairs with whatever a failed rank calls next."""

import signal
from unittest import mock

import peft
import pytest
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import reshard
from reshard._torch.ranks import exchange as _exchange
from reshard._torch.ranks import meeting as _meeting
from reshard.torch import Part, Publisher

from .families import build
from .ranks import mesh


def merging(store, model, **options):
    tuned = peft.get_peft_model(build("llama", 1), peft.LoraConfig(r=8, target_modules=["q_proj"]))
    return Publisher(store, model, fully_shard(tuned), names="checkpoint", merge_lora=True, **options)


def quantising(store, model):
    part = Part(torch.randn(150, 256), (150 * dist.get_rank(), 0), (150 * dist.get_world_size(), 256))
    return Publisher(store, model, {"layer.weight": part}, quantize="fp8-block")


def count_collectives(store, model, make):
    with make(store, model) as publisher:
        groups = list(dist.distributed_c10d._world.pg_map)
        before = sum(it._get_sequence_number_for_group() for it in groups)
        publisher.publish(step=1)
        return sum(it._get_sequence_number_for_group() for it in groups) - before


@pytest.mark.parametrize("make", [merging, quantising])
def test_a_publish_makes_no_collective_on_the_jobs_group(ranks, model, make):
    assert not any(ranks.run(count_collectives, model, make))


def interrupt():
    signal.raise_signal(signal.SIGINT)


def leave_a_publish(store, model, make, way):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    publisher, exchange = make(store, model), _meeting.Meetings.exchange

    def exchange_and_interrupt(*arguments, **keywords):
        exchange(*arguments, **keywords)
        interrupt()

    # Unless there is to be a vote, the others come only after rank 0 has left.
    if dist.get_rank() and way != "after the vote":
        dist.barrier()
    if dist.get_rank():
        with pytest.raises(reshard.Error, match="of the group failed"):
            publisher.publish(step=1)
    elif way == "timeout":
        with pytest.raises(reshard.Timeout):
            publisher.publish(step=1, timeout=0)
    else:
        signalling = {
            "while waiting": mock.patch.object(reshard._native, "check_cancelled", interrupt),
            "after the vote": mock.patch.object(_meeting.Meetings, "exchange", exchange_and_interrupt),
        }
        with signalling[way], pytest.raises(KeyboardInterrupt):
            publisher.publish(step=1)
    if not dist.get_rank() or way == "after the vote":
        dist.barrier()
    with pytest.raises(reshard.Conflict, match="make a new Publisher"):
        publisher.publish(step=2)
    with make(store, model) as publisher:
        return publisher.publish(step=3).wait()


@pytest.mark.parametrize("way", ["timeout", "while waiting", "after the vote"])
@pytest.mark.parametrize("make", [merging, quantising])
def test_a_rank_that_leaves_a_publish_fails_the_others_and_all_recover(ranks, model, make, way):
    assert set(ranks.run(leave_a_publish, model, make, way)) == {1}


def merge_unsound_shards(store, model):
    with pytest.raises(reshard.InvalidArgument, match="over which the LoRA is sharded"):
        merging(store, model, group=mesh((2, 4)).get_group(1))
    tuned = peft.get_peft_model(build("llama", 1), peft.LoraConfig(r=8, target_modules=["q_proj"]))
    fully_shard(tuned, mesh=mesh((2, 4)))
    next(it for it in tuned.parameters() if it.requires_grad).detach().to_local().fill_(dist.get_rank())
    with pytest.raises(reshard.Error, match="different values"):
        Publisher(store, model, tuned, merge_lora=True).publish(step=1).wait()


def test_a_lora_is_not_merged_from_too_few_shards_or_from_replicas_that_differ(ranks, model):
    ranks.run(merge_unsound_shards, model)


def staged_lora(stage):
    torch.manual_seed(stage)
    layers = torch.nn.ModuleDict({f"{stage}-{it}": torch.nn.Linear(9, 7) for it in range(1 + stage)})
    config = peft.LoraConfig(r=3, target_modules=list(layers), init_lora_weights=False)
    return peft.get_peft_model(torch.nn.Sequential(layers), config)


def merge_pipeline_stages(store, model):
    tuned = fully_shard(staged_lora(dist.get_rank() // 4), mesh=mesh((2, 4))["b"])
    with (
        Publisher(store, model, tuned, merge_lora=True) as publisher,
        mock.patch.object(_exchange, "GATHERED_BYTES", 150),
    ):
        publisher.publish(step=1)


def test_pipeline_stages_merge_different_numbers_of_layers(ranks, store, model):
    ranks.run(merge_pipeline_stages, model)
    for stage in (0, 1):
        for name, expected in staged_lora(stage).merge_and_unload().state_dict().items():
            torch.testing.assert_close(torch.tensor(store.get(model, name)), expected)
