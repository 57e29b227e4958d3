"""verl's own `main_ppo`: a few steps of GRPO on two FSDP2 ranks, with a replica that follows. It prints JSON.

Usage: python -m stacks.verl_loop CHECKPOINT [OVERRIDE...], in a network namespace as for `verl_job`.
"""

import json
import os
import sys
from pathlib import Path

import datasets
import hydra
from conftest import running
from transformers import AutoTokenizer
from verl.trainer import main_ppo

import reshard

from .verl_job import RANKS, SETTINGS, in_rollouts_section, ray_running

STEPS = 3
#: None of this is about reshard.
LOOP = f"""
    algorithm.adv_estimator=grpo data.train_batch_size=2 data.max_prompt_length=64 data.max_response_length=8
    data.dataloader_num_workers=0 reward.num_workers=1 reward.custom_reward_function.name=reward
    trainer.total_training_steps={STEPS} trainer.n_gpus_per_node={RANKS} trainer.val_before_train=false
    trainer.device=cpu trainer.logger=[file] trainer.v1.trainer_mode=separate_async
    trainer.v1.separate_async.parameter_sync_step=1 trainer.v1.separate_async.num_warmup_batches=0
    trainer.v1.sampler.poll_interval=0.1
    transfer_queue.backend.SimpleStorage.num_data_storage_units=1
"""
ACTOR = """
    actor.ppo_mini_batch_size=2 actor.optim.lr=3e-3 actor.use_kl_loss=false hybrid_engine=false
    rollout.n=2 rollout.nnodes=1 rollout.n_gpus_per_node=1 rollout.agent.num_workers=1
    rollout.log_prob_micro_batch_size_per_gpu=1 rollout.calculate_log_probs=true rollout.response_length=8
"""
REWARD = "import zlib\ndef reward(solution_str, **_): return zlib.crc32(solution_str.encode()) / 2**32\n"


def prepare(folder: Path) -> list[str]:
    """Write a task beside the checkpoint, and return the settings that name it."""
    tokenizer = AutoTokenizer.from_pretrained(folder)
    tokenizer.chat_template = "{% for it in messages %}{{ it.content }} {% endfor %}"
    tokenizer.save_pretrained(folder)
    row = {"data_source": "numbers", "reward_model": {"style": "rule", "ground_truth": ""}}
    rows = [row | {"prompt": [{"role": "user", "content": f"5 {it} 400"}]} for it in range(10, 42)]
    datasets.Dataset.from_list(rows).to_parquet(data := folder / "task.parquet")
    (reward := folder / "reward.py").write_text(REWARD)
    return [
        *(f"data.{it}_files={data}" for it in ("train", "val")),
        f"reward.custom_reward_function.path={reward}",
        f"trainer.default_local_dir={folder}/checkpoints",
    ]


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    os.environ["VERL_FILE_LOGGER_PATH"] = str(log := folder / "metrics.jsonl")
    os.environ["TRANSFER_QUEUE_ENABLE"] = "1"
    lines = in_rollouts_section([*SETTINGS.split(), *ACTOR.split(), f"model.path={folder}"])
    with hydra.initialize_config_module("verl.trainer.config", version_base=None):
        config = hydra.compose("ppo_trainer", [*lines, *LOOP.split(), *prepare(folder), *sys.argv[2:]])
    with running(), ray_running():
        main_ppo.main(config)
        with reshard.connect() as store:
            last = store.info(*store.models())
    steps = [json.loads(it)["data"] for it in log.read_text().splitlines()]
    print(
        "seen",
        json.dumps({"steps": steps, "last": [last.version, last.step, last.saved]}),
    )
