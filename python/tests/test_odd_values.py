"""Whatever is passed for any argument, a call returns or raises a `reshard.Error`."""

import contextlib
import fractions
import itertools
import math

import numpy as np
import pytest

import reshard
from reshard import Shard

BRIEFLY = 0.2

ODD = [
    *(None, ..., True, -1, 0, 2**31, 2**63, 2**64, 10**400, 10**5000, 1.5, math.nan, -math.inf, 1j),
    *("", "\0", "\ud800", "a/b", "x" * 100_000, b"w", fractions.Fraction(10**400), object(), print),
    *(
        [],
        [None],
        [[]],
        (-1,),
        (2**64,),
        (2**62, 2**62),
        (0,) * 100,
        {},
        {1: 2},
        {"a": None},
        {"w": "w"},
        {1},
    ),
    *(slice(None, None, 10**30), slice("a"), np.arange(3), np.zeros(0), np.float32(1), np.array(["a"])),
    *(np.zeros((1,) * 32), np.broadcast_to(np.float32(0), (2**30, 2**30)), np.zeros(4, "datetime64[s]")),
]


def shards(**fields):
    return [Shard(**{"name": "w", "array": np.zeros(4, np.float32), **fields})]


def fetch(store, model, given, **arguments):
    with store.reader(model, given) as reader:
        return reader.fetch(**{"timeout": BRIEFLY, **arguments})


def publish(store, model, given, opening=None, **arguments):
    with store.writer(
        **{"model": f"{model}-other", "shards": given, "timeout": BRIEFLY, **(opening or {})}
    ) as it:
        it.publish(**arguments).wait()


def copy(store, model, given, timeout=None):
    with store.reader(model, shards()) as reader, reader.stage() as staged:
        staged.copy(given, timeout)


def read(store, model, given):
    with store.hold(model) as held:
        held.read(given)


def calls():
    for use in (fetch, publish, copy, read):
        yield f"{use.__name__} shards", lambda s, m, odd, use=use: use(s, m, odd)
        for field in ("name", "array", "offset", "shape", "cast", "store_as"):
            yield f"{use.__name__} {field}", lambda s, m, odd, u=use, f=field: u(s, m, shards(**{f: odd}))
    for name in ("version", "after", "timeout"):
        yield f"fetch {name}", lambda s, m, odd, n=name: fetch(s, m, shards(), **{n: odd})
    for name in ("step", "version", "meta", "pin", "move_pin", "timeout"):
        yield f"publish {name}", lambda s, m, odd, n=name: publish(s, m, shards(), **{n: odd})
    for name in ("model", "rank", "world_size", "launch", "run", "aliases"):
        yield f"writer {name}", lambda s, m, odd, n=name: publish(s, m, shards(), {n: odd})
    for name in ("url", "socket", "node", "delta"):
        yield (
            f"connect {name}",
            lambda s, m, odd, n=name: reshard.connect(**{n: odd}, timeout=BRIEFLY).close(),
        )
    for name in ("retain", "durability"):
        yield f"configure {name}", lambda s, m, odd, n=name: s.configure(m, **{n: odd})
    for name in ("latest", "versions", "info", "remove_model"):
        yield name, lambda s, m, odd, n=name: getattr(s, n)(odd)
    yield "get name", lambda s, m, odd: s.get(m, odd)
    yield "get index", lambda s, m, odd: s.get(m, "w", index=odd)
    yield "tensors", lambda s, m, odd: odd in s.info(m).tensors
    yield "pin version", lambda s, m, odd: s.pin(m, odd, "best")
    yield "pin name", lambda s, m, odd: s.pin(m, 1, odd)
    yield "pin move", lambda s, m, odd: s.pin(m, 1, "best", move=odd)
    yield "unpin", lambda s, m, odd: s.unpin(m, odd)
    yield "remove", lambda s, m, odd: s.remove(m, odd)


CALLS = dict(calls())


@pytest.mark.parametrize("call", CALLS)
def test_no_value_raises_anything_else(store, model, call):
    with store.writer(model, shards()) as writer:
        writer.publish().wait()
    escaped = []
    for place, odd in zip(itertools.count(), ODD):
        try:
            with contextlib.suppress(reshard.Error):
                CALLS[call](store, model, odd)
        except BaseException as error:
            escaped.append(f"value {place}, a {type(odd).__name__}: {error!r:.200}")
    assert not escaped, "\n".join(escaped)
