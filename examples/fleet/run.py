"""GRPO in TRL, with four replicas that follow the trainer by themselves. It starts all that it needs:

    scripts/stacks run trl python examples/fleet/run.py

A small model learns to answer in 40 characters. One replica is killed on the way, and a new one joins. Every
answer must name the version of its step, and each replica must end with the weights of a cold start.
"""

import _thread
import argparse
import contextlib
import os
import sys
import threading
import time
from pathlib import Path

import torch
from datasets import Dataset
from replicas import KINDS, Kind, Replica, cluster, leave_the_network
from router import Router
from transformers import PrinterCallback, TrainerCallback
from trl import GRPOConfig, GRPOTrainer

import reshard
from reshard.trl import Fleet, published

PROMPTS = [f"A few words on {topic}:" for topic in ("rain", "cats", "the sea", "trains", "bread", "winter")]


def make_trainer(checkpoint: str, steps: int, router_url: str, folder: Path) -> GRPOTrainer:
    """All that the trainer knows of the fleet is its router's URL, and how many replicas to wait for."""
    config = GRPOConfig(
        str(folder),
        use_vllm=True,
        vllm_mode="server",
        vllm_server_base_url=router_url,
        max_steps=steps,
        learning_rate=1e-5,
        per_device_train_batch_size=4,
        num_generations=4,
        max_completion_length=16,
        model_init_kwargs={"dtype": "float32"},
        use_cpu=not torch.accelerator.is_available(),
        bf16=False,
        save_strategy="no",
        report_to="none",
        logging_steps=1,
        disable_tqdm=True,
    )
    formats, models = {it.model: it.quantize for it in KINDS}, [it.model for it in KINDS]
    fleets = [Fleet(model, replicas=models.count(model), quantize=it) for model, it in formats.items()]
    trainer = published(GRPOTrainer, *fleets, timeout=1800)(
        model=checkpoint,
        reward_funcs=lambda completions, **_: [-abs(len(text) - 40.0) for text in completions],
        args=config,
        train_dataset=Dataset.from_dict({"prompt": PROMPTS}),
    )
    trainer.remove_callback(PrinterCallback)
    return trainer


class Operator(TrainerCallback):
    """Starts and kills replicas, and checks them. Training needs none of this."""

    def __init__(self, root: Path) -> None:
        self._root, self._store, self._started = root, reshard.connect(), []
        self.replicas = [self._start(f"replica-{index}", kind) for index, kind in enumerate(KINDS)]
        self.router = Router(self.replicas)
        threading.Thread(target=self._stop_at_a_crash, daemon=True).start()

    def on_log(self, args, state, control, logs, **_) -> None:
        while self.router.answers:
            replica, versions = self.router.answers.pop()
            info = self._store.info(replica.kind.model)
            if versions != {str(info.version)} or info.step != state.global_step - 1:
                sys.exit(f"{replica} answered with {versions}, and not with this step's version")
            print(
                f"step {info.step}: {replica} answered with version {info.version}, "
                f"which added {info.stored_bytes / 1e6:.1f} MB; the reward is {logs['reward']:.1f}"
            )
        if state.global_step == args.max_steps // 2 and "reward" in logs:
            (victim := self.replicas.pop(0)).kill()
            self.replicas.append(self._start(f"replica-{len(KINDS)}", victim.kind))
            print(f"killed {victim}, and started {self.replicas[-1]}")

    def compare_with_cold_starts(self) -> None:
        versions = {kind: self._store.latest(kind.model) for kind in KINDS}
        cold = {
            kind: self._start(f"cold-{index}", kind, it) for index, (kind, it) in enumerate(versions.items())
        }
        for replica in self.replicas:
            self._store.wait_applied(replica.kind.model, versions[replica.kind], names=[replica.name])
            version, weights = versions[replica.kind], replica.weights()
            _, named = replica.kind.ask(
                replica.url, {"model": "policy", "prompt": [[5, 17]], "max_tokens": 4}
            )
            if not weights or weights != cold[replica.kind].weights() or named != {str(version)}:
                sys.exit(f"{replica} names {named}, or differs from a cold start from version {version}")
            print(
                f"{replica} names version {version}, and equals a cold start in all {len(weights)} checksums"
            )

    def close(self) -> None:
        for replica in self._started:
            replica.kill()

    def _start(self, name: str, kind: Kind, version: int | None = None) -> Replica:
        self._started.append(Replica(name, kind, self._root, version))
        return self._started[-1]

    def _stop_at_a_crash(self) -> None:
        while not (failure := next(filter(None, (it.failure() for it in self._started)), None)):
            time.sleep(1)
        print(failure, file=sys.stderr)
        _thread.interrupt_main()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--steps", type=int, default=8)
    options = parser.parse_args()
    leave_the_network(options.model)
    # All engines share this machine's cores.
    os.environ.setdefault("OMP_NUM_THREADS", "2")
    with cluster() as root, contextlib.closing(Operator(root)) as operator:
        trainer = make_trainer(options.model, options.steps, operator.router.url, root / "trainer")
        trainer.add_callback(operator)
        trainer.train()
        operator.compare_with_cold_starts()


if __name__ == "__main__":
    main()
