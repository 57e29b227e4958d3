"""One of two JAX processes with two devices each. JAX's threads must stay out of pytest, which forks."""

import json
import subprocess
import sys
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

import reshard
from reshard.jax import Publisher, Subscriber

url, model, port, process = *sys.argv[1:4], int(sys.argv[4])
jax.config.update("jax_num_cpu_devices", 2)
coordinator = f"127.0.0.1:{port}"
jax.distributed.initialize(
    coordinator, 2, process, cluster_detection_method="deactivate", coordinator_bind_address=coordinator
)
mesh = Mesh(np.reshape(jax.devices(), (2, 2)), ("x", "y"))
store = reshard.connect(url)
ROWS = {"layers": [{"w": P(("x", "y"))}], "bias": P("y"), "count": P()}
BLOCKS = {"layers": [{"w": P("y", "x")}], "bias": P(), "count": P()}


def weights(step):
    w = np.random.default_rng(0).standard_normal((256, 512), np.float32)
    w[::7, step] += 1
    return {
        "layers": [{"w": w}],
        "bias": np.arange(8, dtype=np.float32) + step,
        "count": np.array(step, np.int32),
    }


def sharded(tree, specs):
    def put(array, spec):
        return jax.make_array_from_callback(array.shape, NamedSharding(mesh, spec), lambda at: array[at])

    return jax.tree.map(put, tree, specs)


def assert_holds(tree, step):
    for found, whole, like in zip(*map(jax.tree.leaves, (tree, weights(step), target)), strict=True):
        assert (found.sharding, found.dtype) == (like.sharding, like.dtype)
        for shard in found.addressable_shards:
            np.testing.assert_array_equal(
                shard.data, whole.astype(jnp.bfloat16).astype(whole.dtype)[shard.index]
            )


target = jax.tree.map(
    lambda it: jax.ShapeDtypeStruct(it.shape, it.dtype, sharding=it.sharding), sharded(weights(0), BLOCKS)
)
publisher = Publisher(store, model, sharded(weights(0), ROWS), store_as="bf16")
subscriber = Subscriber(store, model, target, cast=True)
trees = {}
for step in (1, 2, 3):
    assert publisher.publish(sharded(weights(step), ROWS), step=step).wait() == step
    number, trees[step] = subscriber.fetch(after=step - 1)
    assert number == step
for step, tree in trees.items():
    assert_holds(tree, step)
assert subscriber.last_read.received_bytes < store.info(model).nbytes / 20
assert set(store.info(model).tensors) == {"layers.0.w", "bias", "count"}

narrow = {name: np.arange(8).astype(getattr(jnp, name)) for name in ("bfloat16", "float8_e4m3fn", "bool")}
tree = sharded(narrow, dict.fromkeys(narrow, P("x")))
with Publisher(store, f"{model}-narrow", tree) as other:
    other.publish(tree, step=1)
for name, leaf in (
    Subscriber(store, f"{model}-narrow", sharded(narrow, dict.fromkeys(narrow, P()))).fetch()[1].items()
):
    assert np.asarray(leaf).tobytes() == narrow[name].tobytes()

# A cast passes over FP8, as it does over integers.
with Publisher(store, f"{model}-cast", tree, store_as="f32") as other:
    other.publish(tree, step=1)
assert {it.dtype for it in store.info(f"{model}-cast").tensors.values()} == {"f32", "f8_e4m3", "bool"}
whole = sharded(narrow, dict.fromkeys(narrow, P()))
for name, leaf in Subscriber(store, f"{model}-cast", whole, cast=True).fetch()[1].items():
    assert np.asarray(leaf).tobytes() == narrow[name].tobytes()

# A NaN in one process fails the step in both, unless it is allowed.
diverged = weights(1)
diverged["layers"][0]["w"][-1, 0] = np.nan
diverged = sharded(diverged, ROWS)
other = Publisher(store, f"{model}-diverged", diverged)
with pytest.raises(reshard.Error, match=r'"layers\.0\.w" has a NaN') as raised:
    other.publish(diverged, step=1).wait()
assert raised.value.code == "diverged"
with Publisher(store, f"{model}-diverged", diverged, allow_nonfinite=True) as other:
    assert other.publish(diverged, step=1).wait() == 1

# `jax.eval_shape` gives shardings like these.
abstract = jax.tree.map(lambda it: it.update(sharding=it.sharding.update(mesh=mesh.abstract_mesh)), target)
with pytest.raises(reshard.InvalidArgument, match="has no devices"):
    Subscriber(store, model, abstract, cast=True)
with jax.set_mesh(mesh):
    assert_holds(Subscriber(store, model, abstract, cast=True).fetch()[1], 3)

# Processes that find different versions take the newer.
number, tree = subscriber.fetch(1 + process)
assert number == 2
assert_holds(tree, 2)

# A fetch only leases its version.
apply, seen = reshard.Staged.apply, []


def look_and_apply(staged, *arguments):
    status = subprocess.check_output([sys.executable, "-m", "reshard", "status", "--json", "--url", url])
    seen.extend(it["holds"] - it["leases"] for it in json.loads(status)["holds"] if it["model"] == model)
    return apply(staged, *arguments)


with mock.patch.object(reshard.Staged, "apply", look_and_apply):
    subscriber.fetch(1 + process)
assert set(seen) == {0}, seen

# A failure in one process is a failure in both, and the next call works.
with pytest.raises(reshard.NotFound if process else reshard.Unavailable, match="99"):
    subscriber.fetch(99 if process else 3)
assert_holds(subscriber.fetch()[1], 3)

# A fetch that fails as it makes the tree leaves the worker listed with the version that it has.
named = Subscriber(store, model, target, cast=True, name=f"process {process}")
named.fetch(1)
with mock.patch("jax.make_array_from_callback", side_effect=MemoryError), pytest.raises(MemoryError):
    named.fetch(2)
assert store.wait_applied(model, 1, names=["process 0"], timeout=120)

# Its processes are one reader.
with pytest.raises(reshard.Timeout):
    store.wait_applied(model, 1, count=2, match="process *", timeout=1)
assert [it.name for it in store.readers(model) if it.name.startswith("process")] == ["process 0"]

# A process that has a model to itself is that model's whole reader.
with store.writer(part := f"{model}-{process}", [reshard.Shard("w", np.ones(8, np.float32))]) as writer:
    store.pin(part, [writer.publish().wait() for _ in range(2)][process], "live")
with Subscriber(
    store, part, {"w": jax.device_put(np.zeros(8, np.float32), jax.local_devices()[0])}, name=part
) as own:
    assert own.fetch("live")[0] == process + 1
    assert store.wait_applied(part, process + 1, names=[part], timeout=60)

for like, message in (
    ({"a": 1.5}, "'a' is a float"),
    ({"key": jax.random.key(0)}, "key_data"),
    ({"a.b": jnp.ones(1), "a": {"b": jnp.ones(1)}}, "two leaves"),
    ({"a": jax.ShapeDtypeStruct((1,), jnp.float32)}, "no sharding"),
    ({"a": jax.ShapeDtypeStruct((1,), np.int64, sharding=NamedSharding(mesh, P()))}, "jax_enable_x64"),
):
    with pytest.raises(reshard.InvalidArgument, match=message):
        Subscriber(store, model, like)
with pytest.raises(reshard.Error, match="same boxes"):
    publisher.publish(sharded(weights(4), BLOCKS), step=4)
print("passed")
