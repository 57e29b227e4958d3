"""A mixture of experts trains in Megatron on two ranks, and a vLLM and an SGLang replica follow it:

    scripts/megatron install && scripts/megatron use WHEEL
    scripts/stacks run vllm python examples/fleet/mixture.py

The replicas start with no weights. In each step both generate, and the trainer compares the logarithms of
their tokens' probabilities with its own, before it learns from them.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

from replicas import Replica, Sglang, Vllm, cluster, leave_the_network

ROOT = Path(__file__).parents[2]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=3)
    options = parser.parse_args()
    leave_the_network(None)
    os.environ.setdefault("OMP_NUM_THREADS", "2")
    with cluster() as root, contextlib.ExitStack() as stack:
        replicas = [Replica("vllm", Vllm("policy"), root), Replica("sglang", Sglang("policy"), root)]
        for replica in replicas:
            stack.callback(replica.kill)
        # The tests' folder has the stand-ins for CUDA and Transformer Engine, which CPUs need.
        command = [ROOT / "scripts/megatron", "run", "env", f"PYTHONPATH={ROOT}/python/tests/megatron"]
        command += ["python", "-m", "torch.distributed.run", "--nproc-per-node=2", "--master-addr=127.0.0.1"]
        command += [Path(__file__).with_name("mixture_trainer.py"), str(options.steps)]
        trainer = stack.enter_context(subprocess.Popen([*command, *(it.url for it in replicas)]))
        stack.callback(trainer.terminate)
        while trainer.poll() is None:
            if failure := next(filter(None, (it.failure() for it in replicas)), None):
                sys.exit(failure)
            time.sleep(0.2)
    sys.exit(trainer.returncode)


if __name__ == "__main__":
    main()
