"""GRPO in TRL, with a `vllm serve` that gets its weights through reshard.

A small model learns to answer in 40 characters. Before each optimiser step, this checks that the server
has exactly the trainer's weights in bf16, and that it predicts what the trainer does.
"""

import argparse
import hashlib
import tempfile

import requests
import torch
from datasets import Dataset
from transformers import TrainerCallback
from trl import GRPOConfig, GRPOTrainer

import reshard.trl

PROMPTS = [f"A few words on {topic}:" for topic in ("rain", "cats", "the sea", "trains", "bread", "winter")]
#: The parts of each tensor that vLLM joins, in a Llama-style model.
FUSED = {"qkv_proj": ("q_proj", "k_proj", "v_proj"), "gate_up_proj": ("gate_proj", "up_proj")}
#: How far the logarithm of a likely token's probability may differ. The server computes in bf16.
TOLERANCE = 0.25


def reward(completions: list[str], **_) -> list[float]:
    return [-abs(len(text) - 40.0) for text in completions]


class Check(TrainerCallback):
    """It isn't needed for training."""

    def __init__(self, url: str) -> None:
        self.url = url

    def post(self, path: str, **body) -> dict:
        response = requests.post(f"{self.url}/{path}", json=body)
        response.raise_for_status()
        return response.json()

    @torch.no_grad()
    def on_pre_optimizer_step(self, args, state, control, model, **_) -> None:
        weights, served = model.state_dict(), self.post("weight_checker", action="checksum")["checksums"]
        for key, checksum in served.items():
            name = key.rpartition(":")[2]
            layer = name.split(".")[-2]
            tensor = torch.cat([weights[name.replace(layer, part)] for part in FUSED.get(layer, [layer])])
            if hashlib.sha256(tensor.bfloat16().cpu().view(torch.uint8).numpy()).hexdigest() != checksum:
                raise SystemExit(f"the server's {name} isn't the trainer's")

        prompt = [5, 17, 400, 23, 999]
        options = {"max_tokens": 1, "temperature": 0, "logprobs": 5, "return_tokens_as_token_ids": True}
        (choice,) = self.post("v1/completions", prompt=prompt, **options)["choices"]
        expected = model(torch.tensor([prompt], device=model.device)).logits[0, -1].float().log_softmax(0)
        likeliest = choice["logprobs"]["top_logprobs"][0]
        error = max(abs(expected[int(token.split(":")[1])].item() - it) for token, it in likeliest.items())
        if error > TOLERANCE:
            raise SystemExit(f"the server's predictions differ from the trainer's by {error}")

        version = requests.get(f"{self.url}/weight_info").json()["weight_version"]
        digest = hashlib.sha256(repr(sorted(served.items())).encode()).hexdigest()[:8]
        print(
            f"step {state.global_step}: the server has version {version} ({digest}), with all {len(served)} "
            f"tensors equal to the trainer's, and predictions within {error:.3f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--model", default="HuggingFaceTB/SmolLM2-135M-Instruct", help="the one that is served"
    )
    parser.add_argument("--server", default="http://127.0.0.1:8000")
    parser.add_argument("--steps", type=int, default=5)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        config = GRPOConfig(
            folder,
            use_vllm=True,
            vllm_mode="server",
            vllm_server_base_url=options.server,
            max_steps=options.steps,
            learning_rate=1e-5,
            per_device_train_batch_size=4,
            num_generations=4,
            max_completion_length=16,
            model_init_kwargs={"dtype": "float32"},
            use_cpu=not torch.accelerator.is_available(),
            bf16=False,
            save_strategy="no",
            report_to="none",
            disable_tqdm=True,
        )
        trainer = reshard.trl.synced(GRPOTrainer, "policy")(
            model=options.model,
            reward_funcs=reward,
            args=config,
            train_dataset=Dataset.from_dict({"prompt": PROMPTS}),
            callbacks=[Check(options.server)],
        )
        trainer.train()


if __name__ == "__main__":
    main()
