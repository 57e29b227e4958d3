"""A Ray job that brings its own cluster. A trainer publishes each step, and workers take it.

    ray job submit --working-dir deploy/ray -- python job.py [s3://BUCKET/PREFIX]

With an archive, each job goes on from the last one's weights. docs/operations/jobs.md is the guide.
"""

import sys

import numpy as np
import ray

import reshard
import reshard.ray

MODEL, SIZE, WORKERS, STEPS = "policy", 1 << 20, 2, 3


@ray.remote
class Trainer:
    def __init__(self, url: str) -> None:
        self.weights = np.zeros(SIZE, np.float32)
        store, shards = reshard.connect(url), [reshard.Shard("w", self.weights)]
        if store.latest(MODEL):
            with store.reader(MODEL, shards) as reader:
                reader.fetch()
        self.writer = store.writer(MODEL, shards)

    def step(self) -> int:
        self.weights[::50] += 1
        return self.writer.publish().wait(saved=False)


@ray.remote
class Worker:
    def __init__(self, url: str) -> None:
        self.weights = np.empty(SIZE, np.float32)
        self.reader = reshard.connect(url).reader(MODEL, [reshard.Shard("w", self.weights)])

    def load(self, version: int) -> float:
        self.reader.fetch(version)
        return float(self.weights[0])


if __name__ == "__main__":
    ray.init()
    lasting = {"archive": sys.argv[1], "models": [MODEL]} if sys.argv[1:] else {}
    with reshard.ray.cluster(**lasting) as url:
        trainer, workers = Trainer.remote(url), [Worker.remote(url) for _ in range(WORKERS)]
        for _ in range(STEPS):
            version = ray.get(trainer.step.remote())
            print(f"version {version}:", ray.get([worker.load.remote(version) for worker in workers]))
