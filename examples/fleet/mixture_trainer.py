"""One rank of `mixture.py`'s trainer: REINFORCE on a small Qwen3-MoE, with tensor and expert parallelism.

Usage: mixture_trainer.py STEPS VLLM_URL SGLANG_URL
"""

import sys

import tiny_models
import tokenizers
import torch
import torch.distributed as dist
from replicas import Sglang, Vllm

import reshard
import reshard.megatron
from reshard.torch import Publisher

SIZES = {"vocab_size": 1024, "hidden_size": 256, "num_hidden_layers": 2, "max_position_embeddings": 512}
SIZES |= {"num_attention_heads": 4, "head_dim": 64, "moe_intermediate_size": 128, "dtype": "float32"}
PROMPT = [5, 17, 400, 23]
REQUEST = {"model": "policy", "prompt": [PROMPT], "n": 4, "max_tokens": 16, "temperature": 1.0}
REQUEST |= {"logprobs": 0, "return_token_ids": True}
#: The replicas compute in bf16, and the trainer in f32. This bounds the median of the difference.
TOLERANCE = 0.1


def make_model():
    """With a real checkpoint, this is `AutoBridge.from_hf_pretrained` and its provider."""
    bridge = tiny_models.bridge_of("Qwen3Moe", **SIZES)
    (model,) = tiny_models.build(bridge)
    tiny_models.randomise(bridge, [model], 0)
    for it in model.parameters():
        it.data.mul_(0.25).add_(it.ndim == 1)
    words = tokenizers.models.WordLevel({str(it): it for it in range(SIZES["vocab_size"])}, unk_token="0")
    files = {"tokenizer.json": tokenizers.Tokenizer(words).to_str()}
    files["tokenizer_config.json"] = '{"tokenizer_class": "PreTrainedTokenizerFast"}'
    return bridge, model, files | {"config.json": bridge.hf_pretrained.to_json_string()}


def sample(store: reshard.Store, version: int, urls: list[str]) -> dict[str, list]:
    """Each replica's answers, as tokens and the logarithms of their probabilities. Rank 0 asks for them."""
    answers = {}
    if dist.get_rank() == 0:
        store.wait_applied("policy", version, names=["vllm", "sglang"], timeout=1200)
        for kind, url in zip((Vllm("policy"), Sglang("policy")), urls, strict=True):
            answer, named = kind.ask(url, REQUEST)
            assert named == {str(version)}, f"{kind} has answered with {named}"
            answers[str(kind)] = [
                (it["token_ids"], it["logprobs"]["token_logprobs"]) for it in answer["choices"]
            ]
    dist.broadcast_object_list(shared := [answers])
    return shared[0]


def own_logarithms(model, answer: list[int]) -> torch.Tensor:
    tokens = torch.tensor([[*PROMPT, *answer]])
    logits = model(tokens, torch.arange(tokens.shape[1])[None], None, runtime_gather_output=True)
    return logits[0, len(PROMPT) - 1 : -1, : SIZES["vocab_size"]].log_softmax(1)[range(len(answer)), answer]


def gap(model, answers: list) -> float:
    with torch.no_grad():
        gaps = [own_logarithms(model, tokens) - torch.tensor(theirs) for tokens, theirs in answers]
    return torch.cat(gaps).abs().median().item()


def train(steps: int, urls: list[str]) -> None:
    bridge, model, files = make_model()
    optimiser, store = torch.optim.Adam(model.parameters(), 1e-3), reshard.connect()
    source = reshard.megatron.source(model, bridge)
    with Publisher(store, "policy", source, store_as=torch.bfloat16, files=files) as publisher:
        for step in range(steps):
            version = publisher.publish(step=step).wait(saved=False)
            answers = sample(store, version, urls)
            gaps = {kind: gap(model, it) for kind, it in answers.items()}

            # The reward is the share of tokens from the vocabulary's lower half.
            for tokens, _ in (it for each in answers.values() for it in each):
                reward = sum(it < SIZES["vocab_size"] / 2 for it in tokens) / len(tokens)
                ((0.5 - reward) * own_logarithms(model, tokens).sum()).backward()
            # Megatron's `finalize_model_grads` does this. Each rank's heads use the same norms.
            for name, it in model.named_parameters():
                if name.endswith(("q_layernorm.weight", "k_layernorm.weight")):
                    dist.all_reduce(it.grad)
            optimiser.step()
            optimiser.zero_grad()

            for kind, it in answers.items():
                report = f"step {step}: {kind} is {gaps[kind]:.3f} from the trainer"
                report += f", and {gap(model, it):.3f} from its next weights"
                if gaps[kind] > TOLERANCE:
                    sys.exit(report)
                if dist.get_rank() == 0:
                    print(report, flush=True)


if __name__ == "__main__":
    dist.init_process_group("gloo")
    with tiny_models.parallel(tp=2, ep=2):
        train(int(sys.argv[1]), sys.argv[2:])
    dist.destroy_process_group()
