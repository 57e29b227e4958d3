"""A collective on the job's own group has no timeout, and pairs with whatever a failed rank calls next."""

from unittest import mock

import peft
import pytest
import torch
import torch.distributed as dist
from known import known_bug
from torch.distributed.fsdp import fully_shard

from reshard.torch import Part, Publisher

from .families import build


def merging(store, model):
    tuned = peft.get_peft_model(build("llama", 1), peft.LoraConfig(r=8, target_modules=["q_proj"]))
    return Publisher(store, model, fully_shard(tuned), names="checkpoint", merge_lora=True)


def quantising(store, model):
    part = Part(torch.randn(150, 256), (150 * dist.get_rank(), 0), (150 * dist.get_world_size(), 256))
    return Publisher(store, model, {"layer.weight": part}, quantize="fp8-block")


def count_collectives(store, model, make):
    with (
        make(store, model) as publisher,
        mock.patch.object(dist, "all_reduce", wraps=dist.all_reduce) as calls,
    ):
        publisher.publish(step=1)
    groups = [it.kwargs.get("group", [*it.args, None, None][2]) for it in calls.call_args_list]
    return sum(it in (None, dist.group.WORLD) for it in groups)


@pytest.mark.parametrize(
    "make",
    [
        pytest.param(merging, marks=known_bug("merge-lora-strands-ranks-when-one-fails")),
        pytest.param(quantising, marks=known_bug("fp8-publish-interrupted-after-its-vote-kills-the-job")),
    ],
)
def test_a_publish_makes_no_collective_on_the_jobs_group(ranks, model, make):
    assert not any(ranks.run(count_collectives, model, make))
