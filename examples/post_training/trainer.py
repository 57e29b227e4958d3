"""The trainer: FSDP2 over 4 ranks. It publishes bf16 weights, and learns from the replicas' samples."""

import task
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import init_device_mesh
from transformers import AutoModelForCausalLM, AutoTokenizer

import reshard
import reshard.torch


class Rollouts:
    """One replica's samples for this rank's prompt. They come through the store, by version."""

    def __init__(self, store: reshard.Store, name: str) -> None:
        self._tokens = torch.empty(1, *task.ROLLOUTS[1:], dtype=torch.int64)
        self._reader = store.reader(
            name, [reshard.Shard("tokens", self._tokens, offset=(dist.get_rank(), 0, 0))]
        )

    def fetch(self, version: int) -> tuple[torch.Tensor, str]:
        """The samples made with `version`, and the digest of the weights that made them."""
        with self._reader.stage(after=version - 1, timeout=task.PATIENCE) as staged:
            staged.apply()
            return self._tokens[0], staged.meta["digest"]


def learn(model: torch.nn.Module, tokens: torch.Tensor, rewards: torch.Tensor) -> None:
    """REINFORCE, with the mean reward of the prompt's samples as the baseline."""
    logits = model(tokens, use_cache=False).logits[:, task.PROMPT_TOKENS - 1 : -1]
    chosen = logits.log_softmax(-1).gather(-1, tokens[:, task.PROMPT_TOKENS :, None]).mean((1, 2))
    (-chosen * (rewards - rewards.mean())).mean().backward()


def main() -> None:
    options = task.options()
    dist.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (len(task.PROMPTS),))
    tokenizer = AutoTokenizer.from_pretrained(options.model)
    model = AutoModelForCausalLM.from_pretrained(options.model, dtype=torch.float32)
    for module in [*model.model.layers, model]:
        fully_shard(module, mesh=mesh)
    optimizer = torch.optim.Adam(model.parameters(), lr=options.learning_rate)

    with (
        reshard.connect() as store,
        reshard.torch.Publisher(store, options.name, model, store_as=torch.bfloat16) as publisher,
    ):
        replicas = {name: Rollouts(store, f"{options.name}-{name}") for name in ("plain", "fused")}
        for step in range(options.steps + 1):
            commit = publisher.publish(step=step)
            ours, version = task.digest(model.state_dict()), commit.wait(saved=False)
            following = list(replicas) if version >= options.join_at else ["plain"]
            samples, digests = zip(*(replicas[name].fetch(version) for name in following), strict=True)
            if set(digests) != {ours}:
                raise SystemExit(
                    f"version {version}: the trainer has weights {ours}, but {following} have {digests}"
                )

            tokens = torch.cat(samples)
            texts = tokenizer.batch_decode(tokens[:, task.PROMPT_TOKENS :])
            rewards = torch.tensor([task.reward(text) for text in texts])
            if dist.get_rank() == 0:
                checked = f"weights {ours[:12]} equal on {' and '.join(following)}"
                print(f"version {version}: {checked}; reward {rewards.mean():.3f}; {texts[0]!a}")
            if step < options.steps:
                learn(model, tokens, rewards)
                optimizer.step()
                optimizer.zero_grad()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
