"""A loader that is given only the boxes which it has rehearsed loads what it would from whole tensors."""

import contextlib
import math

import pytest
import torch

from reshard._torch.streams.slices import Reads, Unforeseen, rehearsal, sliced

WHOLE = torch.arange(4 * 6 * 8.0).view(4, 6, 8)
#: What a loader takes, and how many elements that needs.
TAKES = {
    "rows": (lambda it: it.narrow(1, 2, 3), 96),
    "columns of one": (lambda it: it[2].chunk(2, 1)[1], 24),
    "transposed": (lambda it: it.data.transpose(1, 2)[1:3, 2:4].contiguous(), 24),
    "interleaved": (lambda it: it[..., 1:6:2], 120),
    "split axis": (lambda it: it.view(4, 2, 3, 8)[:, 1], 96),
    "flattened": (lambda it: it.reshape(-1)[50:100], 96),
    "computed": (lambda it: it[3].to(torch.float64).neg() + torch.ones(8), 48),
    "two boxes": (lambda it: torch.cat([it[0, :2], it.unbind()[3][1:], it[0, :1]]), 56),
    "as integers": (lambda it: it.view(torch.int32)[1], 48),
    "as bytes": (lambda it: it[1].view(torch.uint8).add_(1), 48),
    "repeated": (lambda it: it[1, 2].expand(3, 8), 8),
    "nothing": (lambda it: it[:, 6:], 0),
}


def rehearsed(take, model) -> Reads:
    reads = Reads("weight", tuple(WHOLE.shape))
    with rehearsal(model):
        model.weight.zero_().copy_(take(sliced(reads, WHOLE.dtype)))
    reads.buffers = [WHOLE[tuple(slice(*it) for it in box)].clone() for box in reads.boxes]
    return reads


def layer(like: torch.Tensor) -> torch.nn.Module:
    (model := torch.nn.Module()).register_buffer("weight", torch.ones_like(like))
    return model


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
@pytest.mark.parametrize(("take", "elements"), TAKES.values(), ids=TAKES)
def test_a_loader_needs_only_what_it_reads(take, elements, mode):
    model = layer(take(WHOLE.clone()))
    with mode():
        reads = rehearsed(take, model)
        assert (model.weight == 1).all() and not reads.is_whole and not reads.is_kept()
        assert sum(math.prod(it.shape) for it in reads.buffers) == elements
        for _ in range(2):
            assert torch.equal(model.weight.copy_(take(sliced(reads, WHOLE.dtype))), take(WHOLE.clone()))


def test_a_loader_that_changes_keeps_or_computes_with_the_whole_is_noticed():
    model, kept = layer(WHOLE[0]), []
    assert rehearsed(lambda it: it[0].mul_(2), model).is_whole
    assert rehearsed(lambda it: (it * 2)[0], model).is_whole
    assert rehearsed(lambda it: kept.append(it[1]) or it[0], model).is_kept()


def test_a_read_or_a_write_that_was_not_rehearsed_raises():
    tensor = sliced(rehearsed(lambda it: it[0], layer(WHOLE[0])), WHOLE.dtype)
    for call in (tensor[:2].clone, tensor[0].zero_):
        with pytest.raises(Unforeseen, match="'weight'"):
            call()
