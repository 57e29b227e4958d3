"""Tracing rearrangements, against doing them to real tensors."""

import itertools
import random

import pytest
import torch
import transformers
from transformers import conversion_mapping
from transformers.core_model_loading import revert_weight_conversion

from reshard._torch.hf.pretrained import saved_form
from reshard._torch.tensors.boxes import Box, Cut, views
from reshard._torch.tensors.origins import Computes, boxes_from, inputs_of
from reshard._torch.tensors.tracing import cuts_of, stand_in

SHAPE = (4, 6, 2)


def rearrange(tensors: list[torch.Tensor], rng: random.Random) -> torch.Tensor:
    it = (
        rng.choice([torch.cat, torch.stack])(tensors, rng.randrange(-3, 3))
        if rng.random() < 0.4
        else tensors[1]
    )
    for _ in range(rng.randrange(5)):
        if not it.ndim:
            break
        dim, other = rng.randrange(-it.ndim, it.ndim), rng.randrange(it.ndim)
        length = it.shape[dim]
        it = rng.choice(
            [
                lambda x, d=dim: rng.choice(x.chunk(rng.randint(1, 3), d)).contiguous(),
                lambda x, d=dim, n=length: x.split([n // 2, n - n // 2], d)[1],
                lambda x, d=dim: rng.choice(x.unbind(d)),
                lambda x, d=dim, o=other: x.transpose(d, o),
                lambda x, d=dim: x.unsqueeze(d),
                lambda x, d=dim: x.squeeze(d),
                lambda x: x[::2].clone(),
                lambda x, o=other: x.flatten(o),
                lambda x, d=dim, n=length: x.unflatten(
                    d, (rng.choice([k for k in (1, 2, 3) if n % k == 0]), -1)
                ),
                lambda x, d=dim, n=length: x.index_select(d, torch.tensor(rng.sample(range(n), n))),
                lambda x, o=other: x[(slice(None),) * o + (torch.tensor([-1, 0]),)],
            ]
        )(it)
    return it


def shards(tensor: torch.Tensor, rng: random.Random):
    """Each box of a random grid, inside a larger local tensor."""
    edges = [itertools.pairwise(sorted({0, rng.randrange(length), length})) for length in tensor.shape]
    for spans in itertools.product(*edges):
        values = tensor[tuple(slice(*span) for span in spans)]
        local = torch.nn.functional.pad(values, (1, 0) * tensor.ndim, value=-1).mT.contiguous().mT
        yield local, Box(tuple(start for start, _ in spans), (1,) * tensor.ndim, tuple(values.shape))


def test_the_ranks_boxes_make_up_the_rearranged_tensor():
    inputs, refused = list(torch.arange(96).view(2, *SHAPE)), 0
    for seed in range(1500):
        expected = rearrange(inputs, random.Random(seed))
        try:
            traced = rearrange(
                [stand_in(number, SHAPE, torch.int64) for number in (0, 1)], random.Random(seed)
            ).origins
        except Computes:
            refused += 1
            continue
        made, rng = torch.zeros_like(expected), random.Random(seed)
        for number in inputs_of(traced):
            for local, held in shards(inputs[number], rng):
                boxes = tuple(boxes_from(traced, number, held))
                for box, view in zip(boxes, views(local, Cut(made.shape, local.shape, boxes)), strict=True):
                    # Adding shows an element that is given twice.
                    made[tuple(slice(at, at + n) for at, n in zip(box.offset, box.size, strict=True))] += (
                        view + 1
                    )
        assert torch.equal(made, expected + 1), f"seed {seed}"
    assert refused < 30


def regroup(tensor: torch.Tensor, rng: random.Random) -> torch.Tensor:
    """Deal uneven groups of rows out among heads, as linear attention's projection is."""
    heads, sizes, dim = rng.choice([2, 3]), [rng.randint(1, 2) * 6 for _ in range(3)], rng.choice([0, 1])
    groups = [it.reshape(heads, -1, 2, 2) for it in tensor[: sum(sizes)].split(sizes)]
    dealt = torch.cat(groups, 1) if rng.random() < 0.7 else torch.cat([it[:, :2] for it in groups], 2)
    pick = rng.choice(
        [
            lambda x: x,
            lambda x: x.chunk(2, dim)[1],
            lambda x: x.select(dim, 1),
            lambda x: x.index_select(dim, torch.tensor([1, 0])),
            lambda x: torch.stack(x.unbind(dim)[::-1], 1),
        ]
    )
    return pick(dealt).reshape(-1, 2)


def test_rows_that_are_dealt_out_unevenly_are_followed():
    tensor = torch.arange(36 * 4).view(36, 4)
    for seed in range(200):
        expected = regroup(tensor, random.Random(seed))
        traced = regroup(stand_in(7, tensor.shape, tensor.dtype), random.Random(seed))
        ((_, cut),) = cuts_of(traced.origins, {7: (36, 4)})
        made = torch.zeros_like(expected)
        for box, view in zip(cut.boxes, views(tensor, cut), strict=True):
            made[tuple(slice(at, at + n) for at, n in zip(box.offset, box.size, strict=True))] += view + 1
        assert torch.equal(made, expected + 1), f"seed {seed}"


@pytest.mark.parametrize(
    "change",
    [
        lambda it: it.float(),
        lambda it: it.view(torch.int16),
        lambda it: it.clone().add_(1),
        lambda it: it.t_(),
        lambda it: setattr(it, "data", it.t()),
        lambda it: it[torch.tensor([True, False])],
        lambda it: it[torch.tensor([0, 1]), torch.tensor([1, 0])],
        lambda it: torch.cat([it, it], out=torch.empty(4, 2, dtype=it.dtype)),
        lambda it: torch.cat([it, stand_in(1, (2, 2), torch.float32)]),
    ],
)
def test_what_is_no_move_is_never_taken_for_one(change):
    with pytest.raises(Computes):
        change(stand_in(0, (2, 2), torch.bfloat16))


@pytest.mark.parametrize(
    "kind", ["deepseek_v3", "ernie4_5_vl_moe", "qwen3_vl_moe", "phimoe", "llava", "rt_detr_v2"]
)
def test_real_families_trace_to_the_names_and_shapes_that_are_saved(kind):
    assert conversion_mapping.get_checkpoint_conversion_mapping(kind)
    config = transformers.AutoConfig.for_model(kind)
    with torch.device("meta"):
        model = transformers.AutoModel.from_config(config)
    state = {
        key: it for key, it in model.state_dict().items() if not any(f"{n}." in key for n in range(5, 10))
    }
    inputs = {key: stand_in(number, it.shape, it.dtype) for number, (key, it) in enumerate(state.items())}
    traced, expected = saved_form(model, inputs), revert_weight_conversion(model, state)
    assert {key: it.shape for key, it in traced.items()} == {key: it.shape for key, it in expected.items()}
