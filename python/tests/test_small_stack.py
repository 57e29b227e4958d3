"""Ray runs some of an actor's methods on a stack of 256 KiB, where an overflow spoils the heap."""

import subprocess
import sys

PROGRAM = """
import sys, threading
import numpy as np, reshard

def every_kind_of_call(model):
    weights, copy = np.arange(1 << 20, dtype=np.uint32), np.empty(1 << 20, np.uint32)
    with reshard.connect() as store:
        with store.writer(model, [reshard.Shard("w", weights)]) as writer:
            reader = store.reader(model, [reshard.Shard("w", copy)])
            for _ in range(2):
                weights[::50] += 1
                reader.fetch(writer.publish().wait())
        with store.hold(model) as held:
            print(np.array_equal(held.get("w"), copy), store.info(model).version)

# The rest is left for the caller's own frames.
threading.stack_size(192 << 10)
threading.Thread(target=every_kind_of_call, args=sys.argv[1:]).start()
"""


def test_calls_fit_on_a_small_stack(cluster, model):
    assert subprocess.check_output([sys.executable, "-c", PROGRAM, model], text=True) == "True 2\n"
