"""Summing and patching on the device itself: a simulated one everywhere, and CUDA where there is one."""

import contextlib
import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import torch

import reshard
from reshard._torch.device import flat as _flat
from reshard._torch.device import workspace as _workspace
from reshard.torch import Part, Subscriber, check_gpu

from . import simulated_device
from .ranks import NoisePublisher, noise, same_bits

SEEDS = int(os.environ.get("RESHARD_TEST_DEVICE_SEEDS", "12"))
DTYPES = [torch.float64, torch.float32, torch.bfloat16, torch.bfloat16, torch.float8_e4m3fn, torch.uint8]
simulated = pytest.mark.parametrize("to_device", ["simulated"], indirect=True)


@pytest.fixture(autouse=True)
def switched_on(monkeypatch):
    monkeypatch.setenv(_workspace.SWITCH, "1")


def bits(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.view(_flat.WORDS[tensor.itemsize])


def change(tensors, share: float, seed: int, *, is_wild: bool = False) -> None:
    """Move a share of the elements by one step, or else give them any bits."""
    generator = torch.Generator().manual_seed(seed)
    for tensor in map(bits, tensors):
        steps = torch.randint(2, tensor.shape, generator=generator) * 2 - 1
        steps = noise(tensor.shape, tensor.dtype, seed) if is_wild else steps.to(tensor.dtype)
        tensor += (steps * (torch.rand(tensor.shape, generator=generator) < share)).to(tensor.device)


def random_weights(draw: random.Random) -> dict[str, torch.Tensor]:
    weights = {}
    for kind in range(draw.randint(1, 4)):
        longest = {0: 1, 1: 70_000, 2: 400, 3: 40, 4: 12}[dims := draw.choice([0, 1, 2, 2, 2, 3, 4])]
        shape = [
            draw.choice([1, longest // 4 * 4, *draw.choices(range(1, longest + 1), k=4)]) for _ in range(dims)
        ]
        dtype = draw.choice(DTYPES)
        for number in range(draw.randint(1, 4)):
            weights[f"w{kind}.{number}"] = noise(tuple(shape), dtype, draw.getrandbits(30))
    return weights


def random_box(draw: random.Random, shape) -> tuple[slice, ...]:
    ends = (sorted(draw.sample(range(it + 1), 2)) if draw.random() < 0.5 else (0, it) for it in shape)
    return tuple(itertools.starmap(slice, ends))


def random_strides(draw: random.Random, size):
    """The length of a flat tensor, and what makes a view of it with this size, some gaps and any order."""
    strides, reach, start = [0] * len(size), draw.choice([1, 1, 1, 2]), draw.choice([0, 0, 1, 3])
    order = draw.sample(range(len(size)), len(size)) if draw.random() < 0.4 else reversed(range(len(size)))
    for axis in order:
        strides[axis], reach = reach, reach * size[axis] + draw.choice([0, 0, 0, 1, 8])
    return start + reach + 1, lambda flat: flat.as_strided(size, strides, start)


class Ranks:
    """Writers in host memory, of which each has a slab of each tensor."""

    def __init__(self, store, model: str, weights: dict[str, torch.Tensor], draw: random.Random) -> None:
        count, launch = draw.randint(1, 3), store.launch()
        shards = [[] for _ in range(count)]
        for name, tensor in weights.items():
            axis, start = draw.randrange(tensor.ndim or 1), 0
            for own, slab in zip(
                shards, tensor.chunk(count, axis) if tensor.ndim else [tensor], strict=False
            ):
                offset = [start * (it == axis) for it in range(tensor.ndim)]
                own.append(reshard.Shard(name, slab, offset, tensor.shape))
                start += slab.shape[axis] if tensor.ndim else 0

        def open_rank(rank: int):
            return store.writer(model, shards[rank], rank=rank, world_size=count, launch=launch)

        with ThreadPoolExecutor(count) as pool:
            self.writers, self._steps = list(pool.map(open_rank, range(count))), itertools.count()

    def publish(self) -> int:
        step = next(self._steps)
        return max(commit.wait() for commit in [it.publish(step=step) for it in self.writers])

    def close(self) -> None:
        for writer in self.writers:
            writer.close()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_reader_on_a_device_agrees_with_one_on_the_host(store, model, to_device, monkeypatch, seed):
    draw = random.Random(seed)
    monkeypatch.setattr(_workspace, "MIN_SCRATCH_BYTES", 1 << draw.choice([18, 21]))
    if draw.random() < 0.25:
        monkeypatch.setattr(_workspace, "free_bytes", lambda _device: 0)
    weights, flats, targets, boxes = random_weights(draw), ([], []), ({}, {}), {}
    for name, tensor in weights.items():
        # Tensors of one kind are mostly cut alike, as a model's are.
        own = random.Random(f"{seed} {name[:2]}") if draw.random() < 0.7 else draw
        box = boxes[name] = random_box(own, tensor.shape)
        length, view = random_strides(own, tensor[box].shape)
        for place, kept, target in zip((torch.clone, to_device), flats, targets, strict=True):
            kept.append(place(noise((length,), tensor.dtype, 7)))
            target[name] = Part(view(kept[-1]), [it.start for it in box], tensor.shape)
    on_host, on_device = (Subscriber(store, model, target) for target in targets)
    assert on_device._target._open[1].workspace is not None
    for _launch in range(2):
        with contextlib.closing(Ranks(store, model, weights, draw)) as ranks:
            for share in [1, *draw.choices([0, 0.001, 0.02, 0.1, 0.3], k=4)]:
                for _hop in range(draw.choice([1, 1, 3])):
                    change(weights.values(), share, draw.getrandbits(30), is_wild=draw.random() < 0.4)
                    version = ranks.publish()
                assert on_host.fetch(version) == on_device.fetch(version)
                assert all(
                    same_bits(targets[0][name].tensor, it[boxes[name]]) for name, it in weights.items()
                )
                assert all(same_bits(ours, theirs.cpu()) for ours, theirs in zip(*flats, strict=True))
                # A wrong sum would show only as pieces that are pulled whole.
                assert on_device.last_read.reason == on_host.last_read.reason
    on_host.close(), on_device.close()


@pytest.fixture
def pair(store, model, to_device):
    """Weights on the host with a way to publish a step, and a subscriber on a device that has them."""
    weights = {f"w{at}": noise((512, 1068), torch.bfloat16, at) for at in range(8)}
    target = {name: to_device(torch.zeros_like(it)) for name, it in weights.items()}
    ranks = Ranks(store, model, weights, random.Random(5))
    assert len(ranks.writers) == 3

    def step(share: float = 0.02) -> int:
        change(weights.values(), share, store.latest(model) or 0)
        return ranks.publish()

    def is_exact() -> bool:
        return all(same_bits(target[name].cpu(), it) for name, it in weights.items())

    with contextlib.closing(ranks), Subscriber(store, model, target) as subscriber:
        subscriber.fetch(step())
        size = sum(it.nbytes for it in weights.values())
        yield SimpleNamespace(target=target, subscriber=subscriber, step=step, is_exact=is_exact, size=size)


@simulated
def test_only_the_change_crosses_the_bus_and_before_the_pause(pair):
    counts = simulated_device.counts
    before = counts.copy()
    assert before["up"] < 1.15 * pair.size and before["allocated"] < 0.15 * pair.size
    with pair.subscriber.stage(pair.step()) as staged:
        ahead = counts.copy()
        staged.apply()
    assert pair.is_exact() and 0 < ahead["up"] - before["up"] < 0.05 * pair.size
    assert counts["up"] == ahead["up"] and counts["down"] - ahead["down"] < pair.size / 1000
    assert counts["pinned"] == 0 and counts["allocated"] == before["allocated"]


@simulated
def test_a_version_that_is_dropped_leaves_nothing_on_the_device(pair):
    at_rest = simulated_device.counts["allocated"]
    with pair.subscriber.stage(pair.step()):
        assert simulated_device.counts["allocated"] > at_rest
    assert simulated_device.counts["allocated"] == at_rest


@simulated
@pytest.mark.parametrize("knows", [True, False])
def test_a_device_without_room_is_patched_in_the_pause(pair, monkeypatch, knows):
    counts = simulated_device.counts
    at_rest = counts.copy()
    monkeypatch.setattr(simulated_device, "capacity_bytes", counts["allocated"] + pair.size // 50)
    if not knows:
        monkeypatch.setattr(_workspace, "free_bytes", lambda _device: 1 << 40)
    with pair.subscriber.stage(pair.step()) as staged:
        assert counts["allocated"] == at_rest["allocated"]
        staged.apply()
    assert pair.is_exact() and counts["up"] - at_rest["up"] < 0.08 * pair.size


@simulated
def test_patches_leave_the_engine_half_of_the_free_memory(pair, monkeypatch):
    at_rest = simulated_device.counts["allocated"]
    monkeypatch.setattr(simulated_device, "capacity_bytes", at_rest + pair.size // 16)
    with pair.subscriber.stage(pair.step()):
        assert simulated_device.counts["allocated"] == at_rest


@pytest.mark.parametrize("harm", ["one bit", "zeros", "replaced"])
def test_what_was_overwritten_after_staging_is_pulled_whole(pair, to_device, harm):
    addresses = [it.data_ptr() for it in pair.target.values()]
    with pair.subscriber.stage(pair.step()) as staged:
        if harm == "one bit":
            bits(pair.target["w3"])[511, 1067] ^= -0x8000
        elif harm == "zeros":
            pair.target["w3"].zero_()
        else:
            pair.target["w3"] = to_device(torch.zeros(512, 1068).bfloat16())
        staged.apply()
    assert pair.is_exact() and pair.subscriber.last_read.reason is not None
    assert harm != "one bit" or pair.subscriber.last_read.received_bytes < pair.size / 2
    assert harm == "replaced" or addresses == [it.data_ptr() for it in pair.target.values()]
    pair.subscriber.fetch(pair.step())
    assert pair.is_exact() and pair.subscriber.last_read.reason is None


@simulated
def test_a_pause_sums_the_arrays_once_and_takes_its_steps_back_if_they_were_wrong(pair, monkeypatch):
    sums, run = [], _flat._Runner.sum
    monkeypatch.setattr(_flat._Runner, "sum", lambda *it: sums.append(it[0]._batch) or run(*it))
    with pair.subscriber.stage(pair.step()) as staged:
        staged.apply()
    assert pair.is_exact() and len(sums) == sum({id(it): len(it.ops) for it in sums}.values()) > 0
    with pair.subscriber.stage(pair.step()) as staged:
        bits(pair.target["w3"])[0, 0] ^= 1
        before = [it.cpu() for it in pair.target.values()]
        with pytest.raises(reshard.Timeout):
            staged.apply(timeout=0)
        assert all(same_bits(old, it.cpu()) for old, it in zip(before, pair.target.values(), strict=True))
        staged.apply()
    assert pair.is_exact()


@pytest.mark.parametrize("is_right", [True, False])
def test_a_device_starts_from_what_it_has(pair, store, model, to_device, is_right):
    target = {name: to_device(it.cpu().t().contiguous()).t() for name, it in pair.target.items()}
    bits(target["w3"])[5, 5] ^= int(not is_right)
    with Subscriber(store, model, target, assume=1) as subscriber:
        pair.subscriber.fetch(subscriber.fetch(pair.step()))
        assert subscriber.last_read.received_bytes < pair.size / (10 if is_right else 2)
    assert pair.is_exact() and all(
        same_bits(it.cpu(), target[name].cpu()) for name, it in pair.target.items()
    )


def test_the_check_for_users_passes(store, to_device, monkeypatch, capsys):
    monkeypatch.setattr(check_gpu, "SHAPE", (256, 512))
    check_gpu._check(store, 3, to_device, to_device(torch.empty(1)).device)
    assert capsys.readouterr().out.count("an engine pauses") == check_gpu.STEPS


def flip_kept_lists(workspace, monkeypatch) -> None:
    """Flip a bit in each batch that waits on the device. Running one could write anywhere, so that raises."""
    flipped, run = [], _flat._Runner.run
    for storage in workspace._spare:
        lists = torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage)
        lists[random.Random(len(flipped)).choice([-1, len(lists) // 2])] ^= 1
        flipped.append(lists)

    def unless_flipped(runner):
        assert all(runner._batch.lists.data_ptr() != it.data_ptr() for it in flipped)
        return run(runner)

    assert flipped
    monkeypatch.setattr(_flat._Runner, "run", unless_flipped)


def test_lists_whose_bits_flip_on_the_device_are_made_again(pair, monkeypatch):
    with pair.subscriber.stage(pair.step()) as staged:
        flip_kept_lists(pair.subscriber._target._opened()[1].workspace, monkeypatch)
        staged.apply()
    assert pair.is_exact() and pair.subscriber.last_read.reason is None


def test_steps_are_not_added_to_pieces_that_have_them(pair, store, model):
    with pair.subscriber.stage(pair.step()) as staged, Subscriber(store, model, pair.target) as other:
        other.fetch()
        staged.apply()
        assert pair.is_exact() and pair.subscriber.last_read.reason is None


def test_two_staged_versions_are_applied_in_any_order(pair):
    with pair.subscriber.stage(pair.step()) as older, pair.subscriber.stage(pair.step()) as newer:
        for staged in (older, newer, newer, older, newer):
            staged.apply()
            assert pair.is_exact() == (staged is newer)


def test_a_device_that_fails_in_mid_write_leaves_no_version(pair, monkeypatch):
    add, calls = _flat._Runner.add, itertools.count()

    def add_once(*arguments):
        if next(calls):
            raise RuntimeError("a kernel failed")
        add(*arguments)

    with monkeypatch.context() as patch, pytest.raises(reshard.Unavailable, match="a kernel failed"):
        patch.setattr(_flat._Runner, "add", add_once)
        pair.subscriber.fetch(pair.step())
    assert pair.subscriber.version is None
    assert pair.subscriber.fetch() == 2 and pair.is_exact()


def test_weights_that_were_lost_in_sleep_are_pulled_whole(store, model, engine):
    (weight, asleep), source = engine, {"w": torch.rand(1 << 19)}
    with (
        NoisePublisher(store, model, source) as publisher,
        Subscriber(store, model, {"w": weight}) as subscriber,
    ):
        subscriber.fetch(publisher.publish().wait())
        for seed in range(4):
            change(source.values(), 0.02, seed)
            with asleep():
                staged = subscriber.stage(publisher.publish().wait())
                with pytest.raises(reshard.InvalidArgument, match="wake the engine"):
                    staged.apply()
            weight.zero_()
            with staged:
                staged.apply()
            assert same_bits(weight.cpu(), source["w"])


def test_deterministic_algorithms_give_the_same_bits(pair):
    torch.use_deterministic_algorithms(True)
    try:
        pair.target["w0"][0].zero_()
        pair.subscriber.fetch(pair.step())
    finally:
        torch.use_deterministic_algorithms(False)
    assert pair.is_exact()


@simulated
def test_the_operations_are_as_few_for_many_tensors(store, model, to_device, monkeypatch):
    run, counts = _flat._Runner.run, []

    def counted(runner):
        counts[-1] += len(runner._batch.ops)
        return run(runner)

    monkeypatch.setattr(_flat._Runner, "run", counted)
    monkeypatch.setattr(_workspace, "MIN_SCRATCH_BYTES", 1 << 25)
    for count in (2, 1000):
        weights = {f"w{at}": noise((24, 40), torch.bfloat16, at) for at in range(count)}
        target = {name: to_device(torch.zeros_like(it)) for name, it in weights.items()}
        counts.append(0)
        with (
            NoisePublisher(store, model, weights) as publisher,
            Subscriber(store, model, target) as subscriber,
        ):
            for seed in range(2):
                change(weights.values(), 0.02, seed)
                subscriber.fetch(publisher.publish().wait())
        assert all(same_bits(target[name].cpu(), it) for name, it in weights.items())
    assert counts[0] == counts[1] < 10
