"""A few steps of TRL's asynchronous trainer, for a fleet.

Usage: trl_async_job.py CHECKPOINT SERVER NAME FOLDER
"""

import itertools
import sys
from types import SimpleNamespace
from unittest import mock

import datasets
import torch
import transformers
import trl
from torch.nn.attention.bias import causal_lower_right
from trl.trainer import async_grpo_trainer

from reshard.trl import Fleet, published


def attention(query, key, value, cu_seqlens_q, cu_seqlens_k, softmax_scale, **_):
    """It stands in for FlashAttention, which needs a GPU."""
    outputs = []
    for rows, columns in zip(itertools.pairwise(cu_seqlens_q), itertools.pairwise(cu_seqlens_k), strict=True):
        parts = query[slice(*rows)], key[slice(*columns)], value[slice(*columns)]
        mask = causal_lower_right(len(parts[0]), len(parts[1]))._materialize()
        output = torch.nn.functional.scaled_dot_product_attention(
            *(it.transpose(0, 1) for it in parts), mask, scale=softmax_scale, enable_gqa=True
        )
        outputs.append(output.transpose(0, 1))
    return torch.cat(outputs)


def reward(completion_ids, **_):
    return [sum(it) / 1000 for it in completion_ids]


@mock.patch.object(async_grpo_trainer, "get_peak_flops_per_device", lambda *_: 1e12)
def make(checkpoint, server, name, folder, token_budget=64):
    options = {
        "vllm_server_base_url": server,
        "max_steps": 3,
        "num_generations": 2,
        "max_completion_length": 8,
    }
    options |= {
        "learning_rate": 1e-3,
        "use_cpu": True,
        "bf16": False,
        "save_strategy": "no",
        "report_to": "none",
    }
    tokenizer = transformers.AutoTokenizer.from_pretrained(checkpoint)
    tokenizer.chat_template = "{% for it in messages %}{{ it.content }} {% endfor %}"
    prompts = [[{"role": "user", "content": it}] for it in ("5 17 400", "9 8 7", "30 31", "77")]
    return published(trl.AsyncGRPOTrainer, Fleet(name, replicas=1))(
        model=checkpoint,
        reward_funcs=reward,
        args=trl.AsyncGRPOConfig(folder, token_budget=token_budget, max_concurrent_rollouts=4, **options),
        train_dataset=datasets.Dataset.from_dict({"prompt": prompts * 4}),
        processing_class=tokenizer,
    )


if __name__ == "__main__":
    from trl_job import reporting

    async_grpo_trainer._flash_attn = lambda _: SimpleNamespace(flash_attn_varlen_func=attention)
    trainer = make(*sys.argv[1:])
    trainer._sync_weight_merged = reporting(trainer._sync_weight_merged, trainer, sys.argv[2])
    trainer.train()
    trainer.model.save_pretrained(sys.argv[4])
