"""A few steps of a trainer of TRL's, on the ranks that torchrun starts. It saves its last model.

Usage: trl_job.py CHECKPOINT SERVER NAME FOLDER grpo|rloo|fleet [lora]
"""

import sys

import datasets
import peft
import requests
import trl

import reshard.trl


def make(
    checkpoint, server, name, folder, kind, lora=False, timeout=None, frozen=(), adapter=None, **changes
):
    trainer, config = (
        (trl.RLOOTrainer, trl.RLOOConfig) if kind == "rloo" else (trl.GRPOTrainer, trl.GRPOConfig)
    )
    if kind == "fleet":
        trainer = reshard.trl.published(trainer, reshard.trl.Fleet(name, replicas=1), timeout=timeout)
    else:
        trainer = reshard.trl.synced(trainer, name, timeout=timeout, frozen=frozen, **adapter or {})
    options = {"use_vllm": True, "vllm_mode": "server", "vllm_server_base_url": server, "max_steps": 3}
    options |= {"per_device_train_batch_size": 2, "num_generations": 2, "max_completion_length": 8}
    options |= {
        "learning_rate": 1e-3,
        "use_cpu": True,
        "bf16": False,
        "save_strategy": "no",
        "report_to": "none",
    }
    return trainer(
        model=checkpoint,
        reward_funcs=lambda completion_ids, **_: [sum(it) / 1000 for it in completion_ids],
        args=config(folder, **{**options, **changes}),
        train_dataset=datasets.Dataset.from_dict({"prompt": ["5 17 400", "9 8 7", "30 31", "77"] * 4}),
        eval_dataset=datasets.Dataset.from_dict({"prompt": ["77"]}),
        peft_config=peft.LoraConfig(target_modules="all-linear") if lora else None,
    )


def reporting(sync, trainer, server):
    """Prints which version the server has at the moment when `sync` returns."""

    def reported(*arguments):
        result = sync(*arguments)
        if trainer.accelerator.is_main_process:
            version = requests.get(f"{server}/weight_info").json()["weight_version"]
            print(f"synced step {trainer.state.global_step}, serving {version};", flush=True)
        return result

    return reported


if __name__ == "__main__":
    trainer = make(*sys.argv[1:])
    if "fleet" in sys.argv:
        generation = trainer.vllm_generation
        generation.sync_weights = reporting(generation.sync_weights, trainer, sys.argv[2])
    trainer.train()
    if "fleet" not in sys.argv:
        trainer.vllm_generation.sync_weights()
    if trainer.accelerator.is_main_process:
        model = trainer.model.merge_and_unload() if "lora" in sys.argv else trainer.model
        model.save_pretrained(sys.argv[4])
