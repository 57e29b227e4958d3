"""A job that torchrun restarts, under one run name."""

import subprocess
import sys

# In the first attempt, rank 0 leaves a process behind that is opening a writer, and then rank 1 fails. In the
# second, rank 0 comes only once rank 1 is either waiting for it or has opened with the leftover.
WORKER = """
import json, os, subprocess, sys, time
import numpy as np, reshard, torch.distributed as dist

model, pid_file = sys.argv[1:3]
rank, attempt = int(os.environ["RANK"]), int(os.environ["TORCHELASTIC_RESTART_COUNT"])

def wait_for(condition):
    while True:
        status = json.loads(subprocess.check_output([sys.executable, "-m", "reshard", "status", "--json"]))
        if condition([group for group in status["groups"] if group["model"] == model]):
            return
        time.sleep(0.1)

if "leftover" in sys.argv:
    launch = sys.argv[-1]
else:
    dist.init_process_group("gloo", f"file://{pid_file}-meeting-{attempt}", rank=rank, world_size=2)
    drawn = [reshard.connect().launch() if rank == 0 else None]
    dist.broadcast_object_list(drawn)
    launch = drawn[0]
    dist.destroy_process_group()

if "leftover" in sys.argv:
    pass
elif attempt == 0 and rank == 0:
    leftover = subprocess.Popen([sys.executable, *sys.argv, "leftover", launch], start_new_session=True)
    with open(pid_file, "w") as file:
        file.write(str(leftover.pid))
    sys.exit()
elif attempt == 0:
    wait_for(bool)
    sys.exit(1)
elif rank == 0:
    wait_for(lambda groups: [group["waiting_for"] for group in groups] != [[1]])

shards = [reshard.Shard("w", np.full(1, attempt), (rank,), (2,))]
place = dict(rank=rank, world_size=2, launch=launch, run="job")
with reshard.connect().writer(model, shards, **place, timeout=120) as writer:
    writer.publish(step=0).wait()
"""


def test_a_rank_left_from_the_first_attempt_stays_out_of_the_second(store, model, tmp_path):
    worker, pid_file = tmp_path / "worker.py", tmp_path / "leftover"
    worker.write_text(WORKER)
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2", "--max-restarts=1"]
    rendezvous = ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    try:
        subprocess.run([*torchrun, *rendezvous, worker, model, pid_file], check=True, timeout=180)
    finally:
        subprocess.run(["kill", pid_file.read_text()], check=False)
    assert [store.get(model, "w", version).tolist() for version in store.versions(model)] == [[1, 1]]
