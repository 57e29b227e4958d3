"""vLLM's client for Ray, with an `LLM` as an actor. Usage: as for verl_job."""

import json
import os
import sys

import ray
import torch
from conftest import running
from vllm import LLM, SamplingParams
from vllm.distributed.weight_transfer import (
    ModuleSource,
    RayVLLMWeightSyncClient,
    WeightTransferTrainerFactory,
)

from reshard.vllm.trainer import ReshardTrainerInitInfo

from .models import llama
from .verl_job import PROMPT, ray_running

if __name__ == "__main__":
    os.environ["VLLM_ENABLE_V1_MULTIPROCESSING"] = "0"
    options = {"enforce_eager": True, "max_model_len": 512, "kv_cache_memory_bytes": 10**8}
    options |= {"distributed_executor_backend": "uni", "weight_transfer_config": {"backend": "reshard"}}
    with running(), ray_running():
        llm, model, seen = ray.remote(LLM).remote(sys.argv[1], **options), llama(1), []
        engine = WeightTransferTrainerFactory.trainer_init(
            ReshardTrainerInitInfo(rank=0), client=RayVLLMWeightSyncClient(llm), source=ModuleSource(model)
        )
        for seed in (1, 2):
            model.load_state_dict(llama(seed).state_dict())
            engine.send_weights()
            greedy = SamplingParams(max_tokens=1, temperature=0)
            (output,) = ray.get(llm.generate.remote({"prompt_token_ids": PROMPT}, greedy))
            seen.append(
                [*output.outputs[0].token_ids, model(torch.tensor([PROMPT])).logits[0, -1].argmax().item()]
            )
        engine.shutdown()
    print("seen", json.dumps(seen))
