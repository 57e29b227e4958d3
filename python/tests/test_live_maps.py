"""A map that is learned from a loader must write what that loader would, or not be trusted."""

import dataclasses
import functools
import gc
import logging
import random
import sys
import threading
import weakref
from types import ModuleType, SimpleNamespace

import pytest
import torch

from reshard import Shard
from reshard._engines import live
from reshard._engines.live.code import KNOWN
from reshard._engines.live.reachable import reachable

BF16 = torch.bfloat16
#: Those of the engine that has learned last, which a rank would keep.
CACHES = []
both_ways = pytest.mark.parametrize("in_place", [True, False], ids=["in place", "from buffers"])


@pytest.fixture(autouse=True)
def as_an_engines_own_code(monkeypatch):
    monkeypatch.setattr("reshard._engines.live.code.KNOWN", {*KNOWN, __name__})


class Engine(torch.nn.Module):
    """`loader(engine, tensor)` sets or fills its attributes. Its versions have tensors of these shapes."""

    def __init__(self, loader, dtype=BF16, **shapes):
        super().__init__()
        self.loader, self.dtype, self.shapes = loader, dtype, shapes

    def version(self, seed):
        random = torch.Generator().manual_seed(seed)
        return {name: torch.randn(it, generator=random).to(self.dtype) for name, it in self.shapes.items()}

    def load(self, version):
        self.loader(self, lambda name: version[name].clone())
        return self

    def learn(self, in_place, caches=None, ahead=False):
        first, dtype = self.version(0), {BF16: "bf16", torch.float32: "f32"}[self.dtype]
        tensors = {
            name: SimpleNamespace(name=name, shape=it, dtype=dtype, alias_of=None)
            for name, it in self.shapes.items()
        }
        with (code := live.LoadCode()).noted():
            self.load(first)
        CACHES[:] = [caches or live.Caches(self)]
        made = live.learn(
            self,
            SimpleNamespace(tensors=tensors),
            [Shard(name, it.clone(), [0] * it.ndim) for name, it in first.items()],
            lambda tensor: self.loader(self, tensor),
            code,
            CACHES[-1],
            lambda: self.load(first),
            logging.getLogger("reshard"),
            of_all_ranks=lambda it: [it],
            in_place=in_place,
            ahead=SimpleNamespace(info=SimpleNamespace(tensors=tensors)) if ahead else None,
        )
        assert ahead or self.holds(first)
        return made

    def holds(self, version):
        cold = Engine(self.loader, self.dtype, **self.shapes).load(version)
        own = {name: it for name, it in vars(cold).items() if isinstance(it, torch.Tensor)}
        assert own
        return all(torch.equal(getattr(self, name), it) for name, it in own.items())


def patch(made, version, names):
    """Do what a reader does."""
    for it in (it for it in made.shards if it.name in names):
        box = (slice(start, start + n) for start, n in zip(it.offset, it.size or it.array.shape, strict=True))
        it.array.copy_(version[it.name][tuple(box)].view(it.array.shape))


def follows(engine, made):
    """Each tensor changes alone, and then all do."""
    version = engine.version(0)
    for seed, names in enumerate([*([it] for it in engine.shapes), list(engine.shapes)], 1):
        version |= {name: it for name, it in engine.version(seed).items() if name in names}
        patch(made, version, names)
        made.write()
        assert engine.holds(version), names


def fused(it, tensor):
    it.w = torch.zeros(40, 16, dtype=BF16)
    it.w[:8].copy_(tensor("a")[8:16, 16:])
    it.w[8:32, :12].copy_(tensor("b").t()[4:28, :12])


def shuffled(it, tensor):
    joined = torch.cat([tensor("a"), tensor("b")]).view(2, 4, 8, 32)
    it.w = torch.nn.functional.pad(joined.permute(1, 0, 3, 2).contiguous(), (0, 8))


def picked(it, tensor):
    it.w = torch.stack([tensor("a").index_select(0, torch.tensor([4, 5, 0, 1])), tensor("b")[:4]], 1)


def absorbed(it, tensor):
    it.w, it.v = tensor("a").clone(), tensor("b").clone()
    it.turned, it.product = it.w[:16].t().contiguous(), it.w.float() @ it.v.float()
    it.rows = it.v[0].expand(3, 32).contiguous()


def requantised(it, tensor):
    it.v, it.w = tensor("b").clone(), torch.full([40, 32], 3.0, dtype=BF16)
    it.w[:32].copy_(tensor("a"))
    it.scale = it.w.abs().amax(1, keepdim=True)
    it.w.div_(it.scale)


def reversed_in_place(it, tensor):
    it.w, it.v = tensor("a").clone(), tensor("b").clone()
    it.w.copy_(it.w.flip(-1))
    it.v[3:5, 7:].zero_()
    assert not it.v.isnan().any()


def packed(it, tensor):
    it.w = tensor("a").view(torch.int32).t().contiguous()
    it.high = tensor("b").view(torch.uint8)[:, 1::2].clone()


LOADERS = {fused: [], shuffled: [], picked: [], absorbed: [], requantised: ["a"]}
LOADERS |= {reversed_in_place: ["a", "b"], packed: ["b"]}


@both_ways
@pytest.mark.parametrize(("loader", "buffered"), LOADERS.items())
def test_a_map_writes_what_the_loader_would(loader, buffered, in_place):
    made = (engine := Engine(loader, a=(32, 32), b=(32, 32))).learn(in_place)
    assert sorted(made.buffered) == (buffered if in_place else ["a", "b"])
    follows(engine, made)


@both_ways
def test_a_version_that_is_cast_keeps_its_buffers(in_place):
    made = (engine := Engine(fused, torch.float32, a=(32, 32), b=(32, 32))).learn(in_place)
    assert made.buffered == ["a", "b"] and not made._replays
    follows(engine, made)


def for_blackwell(it, tensor):
    """As for TRT-LLM's kernels, the halves alternate, rows are shuffled, and columns go in blocks."""
    it.w = torch.cat([tensor("gate"), tensor("up")])
    rows = torch.arange(512).view(2, -1).t().reshape(-1, 8, 4).transpose(1, 2).reshape(-1)
    plain, scratch = it.w.view(torch.uint8), torch.empty(4, 512, 128, dtype=torch.uint8)
    torch.index_select(plain.view(512, 4, 128).permute(1, 0, 2), 1, (rows + 256) % 512, out=scratch)
    plain.view(-1).copy_(scratch.view(-1))
    it.first = it.w[0].float() * 2


def in_pairs(it, tensor):
    """As kernels for AMX do."""
    it.w = tensor("gate").view(16, 16, 128, 2).transpose(1, 2).contiguous()
    it.v = tensor("up")[:, torch.arange(256).view(2, -1).t().reshape(-1)]


@pytest.mark.parametrize("loader", [for_blackwell, in_pairs])
def test_a_shuffled_tensor_is_one_shard(loader):
    made = (engine := Engine(loader, gate=(256, 256), up=(256, 256))).learn(True)
    assert not made.buffered and [it.size for it in made.shards] == [(256, 256)] * 2
    follows(engine, made)
    made.copy_to(parts := [Shard("gate", torch.empty(5, 70, dtype=BF16), (3, 60))])
    assert torch.equal(parts[0].array, engine.version(3)["gate"][3:8, 60:130])


def random_loader(seed):
    def loader(it, tensor):
        choose = random.Random(seed)

        def cut(whole, shape):
            for axis, count in enumerate(shape):
                step = choose.choice([1, 1, 2]) if 2 * count <= whole.shape[axis] else 1
                start = choose.randint(0, whole.shape[axis] - count * step)
                whole = whole[(slice(None),) * axis + (slice(start, start + count * step, step),)]
            return whole

        def turned(whole):
            parts = choose.choice([(12, 24), (3, 4, 24), (12, 4, 6), (2, 6, 2, 12), (288,)])
            order = choose.sample(range(len(parts)), len(parts))
            return whole.view(parts).permute(order).contiguous().view(12, 24)

        it.w, it.v = torch.zeros(12, 24, dtype=BF16), torch.zeros(12, 24, dtype=BF16)
        for _ in range(choose.randint(1, 5)):
            read = choose.choice([tensor("a"), tensor("b"), it.w.clone(), it.v * 2])
            shape = choose.choice([(12, 24), (choose.randint(1, 12), choose.randint(1, 24))])
            read = turned(read) if choose.random() < 0.4 else read
            if seed >= 200:
                rows = (
                    torch.arange(12)
                    .view(choose.choice([(3, 4), (2, 6), (1, 12)]))
                    .t()
                    .flip(choose.choice([0, 1]))
                )
                read = read[rows.reshape(-1)]
            cut(choose.choice([it.w, it.v]), shape).copy_(cut(read, shape))

    return loader


def test_maps_of_random_loaders_are_exact_and_nearly_all_trusted(monkeypatch):
    monkeypatch.setattr("gc.collect", lambda: 0)
    trusted = 0
    for seed in range(250):
        print("seed", seed)
        engine = Engine(random_loader(seed), a=(12, 24), b=(12, 24))
        if (made := engine.learn(seed % 3 > 0)) is not None:
            trusted += 1
            follows(engine, made)
    assert trusted >= 238


def with_defaults(it, tensor):
    it.w = torch.cat([tensor("a"), tensor("b")])
    it.scale, it.shift = torch.ones(3) * 5, torch.empty(4).copy_(torch.tensor([1, 2, 3, 4]))


@both_ways
@pytest.mark.parametrize("loader", [*LOADERS, with_defaults])
def test_all_that_no_sum_covers_is_written_in_each_update(loader, in_place):
    made = (engine := Engine(loader, a=(32, 32), b=(32, 32))).learn(in_place)
    for it in [it.tensor.data for it in reachable(engine)]:
        it.fill_(7)
    patch(made, version := engine.version(0), ["a", "b"] if in_place else [])
    assert made.why_void() is None
    made.write()
    assert engine.holds(version)


def test_state_that_a_load_only_carries_over_is_left_alone():
    def loader(it, tensor):
        fused(it, tensor)
        it.count.copy_(it.count.clone())

    (engine := Engine(loader, a=(32, 32), b=(32, 32))).count = torch.zeros(1)
    engine.holds = lambda _: True
    made = engine.learn(True)
    engine.count += 1
    made.write()
    assert engine.count == 1


def on_a_thread(it, tensor):
    it.w = tensor("a").clone()
    thread = threading.Thread(target=lambda: setattr(it, "twice", it.w * 2))
    thread.start()
    thread.join()


def by_address(it, tensor):
    import ctypes

    it.w, it.twice = tensor("a").clone(), torch.empty(4, 4, dtype=BF16)
    ctypes.memmove(it.twice.data_ptr(), it.w.data_ptr(), it.w.nbytes)


def by_numpy(it, tensor):
    it.w = tensor("a").clone()
    it.largest = it.w.float().numpy().max()


def keeping(it, tensor):
    it.w = tensor("a")


def refusing(it, tensor):
    it.w = tensor("a").clone()
    assert it.w.min() < 0, "these are no weights"


@both_ways
@pytest.mark.parametrize(
    ("loader", "reason"),
    [
        (on_a_thread, "other values in 'twice'"),
        (by_address, "other values in 'twice'"),
        (by_numpy, "out of torch, by numpy"),
        (keeping, "keeps 'a'"),
        (refusing, "these are no weights"),
    ],
)
def test_a_loader_that_cannot_be_followed_gets_no_map(loader, reason, in_place, caplog):
    assert Engine(loader, a=(4, 4)).learn(in_place) is None
    assert reason in caplog.text


@dataclasses.dataclass(slots=True)
class Slotted:
    weight: torch.Tensor | None = None


@pytest.mark.parametrize("holder", [Slotted, torch.nn.Module, SimpleNamespace])
def test_the_check_reaches_slots_and_unregistered_modules(holder, caplog):
    def loader(it, tensor):
        on_a_thread(it, tensor)
        it.wide = [holder()]
        it.wide[0].weight = vars(it).pop("twice")

    (engine := Engine(loader, a=(4, 4))).learn(True)
    assert "other values in 'wide.0.weight'" in caplog.text and torch.equal(
        engine.wide[0].weight, engine.w * 2
    )


@pytest.mark.parametrize(
    "step",
    [
        torch.Tensor.abs_,
        lambda it: it.masked_fill_(it == 0, 1),
        lambda it: it.clamp_(max=8),
        lambda it: it.masked_fill_(it.abs() < 0.001, 0),
        lambda it: None,
    ],
    ids=["signs", "zeros", "large values", "small values", "none"],
)
def test_a_map_that_is_learned_without_weights_misses_no_step_that_depends_on_values(step, request):
    def loader(it, tensor):
        it.w = tensor("a").clone()
        (thread := threading.Thread(target=step, args=[it.w])).start()
        thread.join()

    made = (engine := Engine(loader, a=(32, 32))).learn(True, ahead=True)
    assert (made is not None) == ("none" in request.node.name) and live.may_learn(engine)


def test_an_operator_can_turn_maps_off(monkeypatch):
    assert live.may_learn(engine := Engine(fused))
    monkeypatch.setenv("RESHARD_MAPS", "0")
    assert not live.may_learn(engine)


def _closure():
    cache = None

    def keep(value):
        nonlocal cache
        cache = value

    return keep


#: What a model starts with, how its forward pass keeps a cache, and how its loader drops that.
CACHING = {
    "an attribute": (None, lambda it: setattr(it, "own", it.w * 2), lambda it: setattr(it, "own", None)),
    "a new one": (None, lambda it: setattr(it, "new", it.w * 2), lambda it: vars(it).pop("new", None)),
    "a number": (None, lambda it: setattr(it, "own", it.w.max().item()), lambda it: setattr(it, "own", None)),
    "a flag": (False, lambda it: setattr(it, "own", True), lambda it: setattr(it, "own", False)),
    "a table": ({}, lambda it: it.own.update(a=it.w * 2), lambda it: it.own.clear()),
    "a list": ([], lambda it: it.own.append(it.w * 2), lambda it: it.own.clear()),
    "a set": (set(), lambda it: it.own.add("made"), lambda it: it.own.clear()),
    "a closure": (_closure(), lambda it: it.own(it.w * 2), lambda it: it.own(None)),
    "a new table": (
        None,
        lambda it: setattr(it, "own", {"a": it.w * 2}),
        lambda it: it.own and it.own.clear(),
    ),
    "a table that is replaced": ({}, lambda it: it.own.update(a=it.w * 2), lambda it: setattr(it, "own", {})),
}


@pytest.mark.parametrize("kind", CACHING)
@pytest.mark.parametrize("drops", [True, False], ids=["dropped", "left alone"])
def test_a_cache_that_is_made_later_ends_the_map_for_good_if_the_loader_drops_it(kind, drops, caplog):
    first, forward, drop = CACHING[kind]

    def loader(it, tensor):
        fused(it, tensor)
        if drops and it is engine:
            drop(it)

    (engine := Engine(loader, a=(32, 32), b=(32, 32))).own = first
    drop(engine)
    made = engine.learn(True)
    assert made.why_void() is None
    forward(engine)
    assert "than its map has seen" in made.why_void()
    with made.replaced():
        engine.load(engine.version(1))
    made = engine.learn(True)
    if drops:
        assert made is None and "which the engine makes as it serves" in caplog.text
    elif kind != "a list":
        forward(engine)
        assert made.why_void() is None


def places(engine):
    return [(it.path, id(it.tensor)) for it in reachable(engine)]


def _counted(it):
    it.own.table, it.own.count, it.is_made = it.w * 2, 1, True


#: What a model starts with, and how its forward pass keeps a cache.
TENSORS = {name: it[:2] for name, it in CACHING.items() if name not in ("a number", "a flag", "a set")}
TENSORS |= {
    "slots": (Slotted(), lambda it: setattr(it.own, "weight", it.w * 2)),
    "an unregistered module": ([torch.nn.Module()], lambda it: setattr(it.own[0], "weight", it.w * 2)),
    "a buffer": (None, lambda it: it.register_buffer("new", it.w * 2, persistent=False)),
    "a new object": (None, lambda it: setattr(it, "own", Slotted(it.w * 2))),
    "a larger one": (torch.zeros(1), lambda it: setattr(it, "own", it.w * 2)),
    "with a count": (SimpleNamespace(table=None, count=0), _counted),
}


@pytest.mark.parametrize("kind", TENSORS)
def test_a_tensor_that_is_made_between_loads_is_dropped_and_the_map_stays(kind):
    (engine := Engine(fused, a=(32, 32), b=(32, 32))).own, forward = TENSORS[kind]
    if callable(engine.own):
        engine.own(None)
    elif isinstance(engine.own, dict | list) and kind in CACHING:
        engine.own.clear()
    made, before = engine.learn(True, caches := live.Caches(engine)), places(engine)
    for _ in range(2):
        forward(engine)
        assert made.why_void() is not None
        caches.drop()
        assert made.why_void() is None and places(engine) == before


def test_what_the_engine_or_its_user_has_set_is_no_cache():
    engine, pool = Engine(fused, a=(32, 32), b=(32, 32)), SimpleNamespace(room=None)
    engine.layer, engine.seen = torch.nn.Linear(2, 2), []
    engine.pool = engine.layer.pool = pool
    engine.layer.register_forward_hook(functools.partial(list.append, taken := []))
    caches = live.Caches(engine)
    pool.room, engine.layer.bias, engine.places = (
        torch.ones(1),
        torch.nn.Parameter(torch.ones(2)),
        torch.arange(2),
    )
    engine.kv_cache = (torch.ones(4),)
    engine.rows, engine.turned = engine.kv_cache[0][2:], engine.layer.weight.data.t()
    taken.append(torch.ones(1))
    before = places(engine)
    caches.drop()
    assert places(engine) == before and len(engine.rows) == 2


def test_a_walk_runs_none_of_the_models_code():
    class Lazy(dict):
        items = values = pytest.fail

    engine = Engine(fused, a=(32, 32), b=(32, 32))
    engine.others = [Lazy(a=1), weakref.proxy(Engine(fused))]
    engine.holds = lambda _: True
    assert engine.learn(True).why_void() is None


def test_nothing_keeps_a_kv_cache_alive():
    (engine := Engine(fused, a=(32, 32), b=(32, 32))).kv_cache = torch.ones(4)
    made, old = engine.learn(True), weakref.ref(engine.kv_cache)
    engine.kv_cache = torch.ones(8)
    assert old() is None and made.why_void() is None


OWN_MODEL = """
import functools, torch

TABLE, ONE = {}, None

@functools.cache
def doubled(weight):
    return weight * 2

class Model(torch.nn.Linear):
    own = None

    def forward(self):
        global ONE
        ONE = self.weight * 2 if ONE is None else ONE
        Model.own = self.weight * 2 if Model.own is None else Model.own
        return ONE, Model.own, TABLE.setdefault(0, self.weight * 2), doubled(self.weight)
"""


def test_a_plugins_caches_in_its_file_and_its_class_are_dropped(monkeypatch):
    monkeypatch.setitem(sys.modules, "plugin", plugin := ModuleType("plugin"))
    exec(OWN_MODEL, vars(plugin))
    caches = live.Caches(model := plugin.Model(2, 2))
    for _ in range(3):
        assert [torch.equal(it, model.weight * 2) for it in model()] == [True] * 4
        caches.drop()
        model.weight.data += 1


def test_a_loader_that_counts_its_loads_gets_no_map(caplog):
    def loader(it, tensor):
        fused(it, tensor)
        it.generation = getattr(it, "generation", 0) + 1

    assert Engine(loader, a=(32, 32), b=(32, 32)).learn(True) is None and "'generation'" in caplog.text


PLUGIN = """
CACHE = {}

def drop(*_):
    CACHE.clear()

class Cycle:
    __del__ = drop

    def __init__(self):
        self.own = self
"""


@pytest.mark.parametrize("name", ["plugin", "__main__", "sglang.srt.models.deepseek_ocr"])
@pytest.mark.parametrize("caller", ["the loader", "a log", "the collector"])
def test_a_load_that_runs_other_code_than_the_engines_gets_no_map(name, caller, monkeypatch, caplog):
    monkeypatch.setitem(sys.modules, name, plugin := ModuleType(name))
    exec(PLUGIN, vars(plugin))
    (log := logging.Logger("own")).addFilter(plugin.drop)
    cycles = [plugin.Cycle()]
    calls = {"the loader": plugin.drop, "a log": lambda: log.error("loaded")}

    def loader(it, tensor):
        fused(it, tensor)
        cycles.clear()
        calls.get(caller, gc.collect)()

    made = Engine(loader, a=(32, 32), b=(32, 32)).learn(True)
    assert (made is None) == (f"runs the code of '{name}'" in caplog.text) == (caller == "the loader")


@pytest.mark.parametrize("table", [dict, weakref.WeakKeyDictionary])
def test_a_cache_under_a_weight_that_each_load_replaces_ends_the_map(table, caplog):
    made, cache = (engine := Engine(fused, a=(32, 32), b=(32, 32))).learn(True), table()
    assert made.why_void() is None
    cache[engine.w] = engine.w * 2
    assert "refer to 'w'" in made.why_void()
    assert engine.learn(True) is None and "refer to 'w'" in caplog.text


OUTSIDE = {}


def test_a_load_that_keeps_a_result_out_of_the_models_reach_gets_no_map(caplog):
    def loader(it, tensor):
        fused(it, tensor)
        OUTSIDE["twice"] = it.w * 2

    assert Engine(loader, a=(32, 32), b=(32, 32)).learn(True) is None
    assert "made of 'a', 'b' out of reach" in caplog.text


@both_ways
@pytest.mark.parametrize("read", [torch.Tensor.item, torch.Tensor.tolist])
def test_a_value_that_reached_python_may_not_change(read, in_place):
    def loader(it, tensor):
        it.w, it.scale = tensor("a").clone(), read(tensor("scale"))

    made = (engine := Engine(loader, a=(4, 4), scale=(1,))).learn(in_place)
    assert engine.scale == read(engine.version(0)["scale"])
    patch(made, version := engine.version(1), ["a"])
    made.write()
    assert engine.holds(version)
    with pytest.raises(live.Diverged, match="'scale'"):
        patch(made, version, ["scale"])
        made.write()
    made.copy_to(buffers := [Shard(name, torch.empty_like(it)) for name, it in version.items()])
    assert all(torch.equal(it.array, version[it.name]) for it in buffers)


def test_a_guard_that_held_for_noise_is_tried_again_for_each_version():
    made = (engine := Engine(reversed_in_place, a=(32, 32), b=(32, 32))).learn(True)
    (version := engine.version(1))["b"][0, 0] = torch.nan
    with pytest.raises(live.Diverged, match="'b'"):
        patch(made, version, ["b"])
        made.write()


@pytest.mark.parametrize(
    "move", [lambda it: setattr(it.w, "data", it.w.clone()), lambda it: setattr(it, "turned", None)]
)
def test_memory_that_the_engine_has_replaced_is_noticed(move):
    made = (engine := Engine(absorbed, a=(32, 32), b=(32, 32))).learn(True)
    assert not made.has_moved()
    move(engine)
    assert made.has_moved()


def mending_zeros(it, tensor):
    it.w = tensor("a").clone()
    it.w.view(-1).index_fill_(0, (it.w.view(-1) == 0).nonzero().view(-1), 1)


def counting_zeros(it, tensor):
    it.w = tensor("a").clone()
    it.zeros = torch.tensor(len(it.w[it.w == 0]))


def counting_kinds(it, tensor):
    it.w = tensor("a").clone()
    it.kinds = torch.tensor(torch.unique((it.w == 0).int()).numel())


@both_ways
@pytest.mark.parametrize("loader", [mending_zeros, counting_zeros, counting_kinds])
def test_a_shape_that_depends_on_values_is_a_guard(loader, in_place):
    made = (engine := Engine(loader, a=(4, 4))).learn(in_place)
    follows(engine, made)
    (version := engine.version(1))["a"][1, 1] = 0
    with pytest.raises(live.Diverged, match="'a'"):
        patch(made, version, ["a"])
        made.write()


@pytest.mark.parametrize("rows", [0, 2])
def test_what_the_loader_would_read_if_it_decided_otherwise_is_kept(rows):
    def loader(it, tensor):
        it.w = tensor("a")[: 4 if tensor("flag").item() > 100 else rows].clone()

    made = (engine := Engine(loader, a=(4, 4), flag=(1,))).learn(True)
    (version := engine.version(1))["flag"][0] = 200
    with pytest.raises(live.Diverged, match="'flag'"):
        patch(made, version, ["a", "flag"])
        made.write()
    made.copy_to(buffers := [Shard(name, torch.zeros_like(it)) for name, it in version.items()])
    assert all(torch.equal(it.array, version[it.name]) for it in buffers)


def test_no_view_of_a_kv_cache_is_read():
    """An engine may unmap that memory for an update."""
    engine = Engine(fused, a=(32, 32), b=(32, 32))
    engine.rows, engine.kv_cache = (cache := torch.ones(8, 2))[4:], (cache[:4],)
    engine.summary, engine.w = SimpleNamespace(first=cache[:, 0]), torch.ones(2)
    assert [it.path for it in reachable(engine)] == ["w"]


def test_a_model_with_a_tensor_that_cannot_be_summed_gets_no_map(caplog):
    class Packed(torch.Tensor):
        @classmethod
        def __torch_dispatch__(cls, function, *_):
            raise NotImplementedError(f"it has no {function}")

    engine = Engine(fused, a=(32, 32), b=(32, 32))
    engine.packed = torch.Tensor._make_wrapper_subclass(Packed, [4])
    assert engine.learn(True) is None and "it has no" in caplog.text


def swapped(it, tensor):
    it.w = tensor("a").clone()
    it.w.copy_(it.w.view(4, 2, 4, 32).flip(1).view(32, 32))


@both_ways
def test_halves_that_a_load_swaps_need_no_replay(in_place):
    made = (engine := Engine(swapped, a=(32, 32))).learn(in_place)
    assert not made._replays
    follows(engine, made)


def test_a_shuffle_reads_each_host_buffer_in_order():
    """torch would gather a strided source on one core of the host."""
    made = (engine := Engine(in_pairs, gate=(256, 256), up=(256, 256))).learn(False)
    assert [read.is_contiguous() for _, read in made._uploads.plain] == [True] * 2
    follows(engine, made)
