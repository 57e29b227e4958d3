"""Post-training on CPUs: starts the trainer and two replicas with torchrun, the second one late.

Start a cluster with `reshard up`, then run this file. `--help` lists the options.
"""

import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

import task

import reshard

RANKS = 8


def torchrun(ranks: int, script: str, *arguments: str) -> subprocess.Popen[bytes]:
    threads = max(len(os.sched_getaffinity(0)) // RANKS, 1)
    defaults = {
        "OMP_NUM_THREADS": str(threads),
        "GLOO_SOCKET_IFNAME": "lo",
        "HF_HUB_DISABLE_PROGRESS_BARS": "1",
    }
    launcher = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    command = [
        *launcher,
        f"--nproc-per-node={ranks}",
        "--",
        str(Path(__file__).with_name(script)),
        *arguments,
    ]
    return subprocess.Popen(command, env=defaults | dict(os.environ))


def main() -> int:
    options = task.options()
    name = options.name or f"policy-{secrets.token_hex(4)}"
    arguments = [*sys.argv[1:], "--name", name]
    with reshard.connect() as store:
        if store.latest(name) is not None:
            raise SystemExit(f"the store already has a model {name!r}; give another --name")
        jobs = [torchrun(4, "trainer.py", *arguments), torchrun(2, "replica.py", *arguments)]
        try:
            while None in (codes := [job.poll() for job in jobs]) and not any(codes):
                if len(jobs) == 2 and (store.latest(name) or 0) >= options.join_at:
                    jobs.append(torchrun(2, "replica.py", *arguments, "--fused"))
                time.sleep(0.2)
            return int(any(codes))
        finally:
            for job in jobs:
                job.terminate()
                job.wait()


if __name__ == "__main__":
    sys.exit(main())
