"""An inference replica: tensor parallel over 2 ranks. It starts from random weights, and follows."""

import task
import torch
import torch.distributed as dist
from torch.distributed.tensor import DeviceMesh, DTensor, Replicate, Shard, init_device_mesh
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, PreTrainedModel

import reshard
import reshard.torch

QKV = ("q_proj", "k_proj", "v_proj")


class FusedQKV:
    """This rank's rows of Q, K and V in one buffer, multiplied at once, as inference engines keep them."""

    def __init__(self, attention: torch.nn.Module, mesh: DeviceMesh) -> None:
        weights = [getattr(attention, name).weight.detach().to_local() for name in QKV]
        self.mesh, self.rows, self.buffer = mesh, [len(weight) for weight in weights], torch.cat(weights)
        self.outputs: tuple[torch.Tensor, ...] = ()
        for index, name in enumerate(QKV):
            setattr(attention, name, Projection(self, index))
        attention.register_forward_pre_hook(self.project, with_kwargs=True)

    def project(self, _module: torch.nn.Module, _args: object, keywords: dict[str, torch.Tensor]) -> None:
        self.outputs = (keywords["hidden_states"] @ self.buffer.T).split(self.rows, dim=-1)


class Projection(torch.nn.Module):
    """Stands in for one of the three layers. Its `weight` is a view, so a fetch lands in the fused buffer."""

    def __init__(self, fused: FusedQKV, index: int) -> None:
        super().__init__()
        self.fused, self.index = fused, index
        self.register_buffer(
            "weight", DTensor.from_local(fused.buffer.split(fused.rows)[index], fused.mesh, [Shard(0)])
        )

    def forward(self, _hidden_states: torch.Tensor) -> torch.Tensor:
        output = self.fused.outputs[self.index].contiguous()
        return DTensor.from_local(output, self.fused.mesh, [Shard(output.ndim - 1)]).full_tensor()


def build(name: str, mesh: DeviceMesh, fused: bool) -> PreTrainedModel:
    model = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(name), dtype=torch.bfloat16)
    for layer in model.model.layers:
        # The default model's 9 heads don't divide by 2, so every rank runs attention on all of them.
        plan = {f"self_attn.{name}": ColwiseParallel(output_layouts=Replicate()) for name in QKV} | {
            "self_attn.o_proj": RowwiseParallel(input_layouts=Replicate()),
            "mlp.gate_proj": ColwiseParallel(),
            "mlp.up_proj": ColwiseParallel(),
            "mlp.down_proj": RowwiseParallel(),
        }
        parallelize_module(layer, mesh, plan)
        if fused:
            FusedQKV(layer.self_attn, mesh)
    return model.eval()


def main() -> None:
    options = task.options()
    dist.init_process_group("gloo")
    model = build(options.model, init_device_mesh("cpu", (2,)), options.fused)
    tokenizer = AutoTokenizer.from_pretrained(options.model)
    prompts = torch.tensor([tokenizer.encode(prompt)[: task.PROMPT_TOKENS] for prompt in task.PROMPTS])
    prompts = prompts.repeat_interleave(task.SAMPLES, dim=0)
    tokens = torch.empty(task.ROLLOUTS, dtype=torch.int64)
    # The two ranks must draw the same tokens, and the two replicas different ones.
    torch.manual_seed(options.fused)

    with (
        reshard.connect() as store,
        reshard.torch.Subscriber(store, options.name, model, group=dist.group.WORLD) as subscriber,
    ):
        name = f"{options.name}-{'fused' if options.fused else 'plain'}"
        rollouts = store.writer(name, [reshard.Shard("tokens", tokens)]) if dist.get_rank() == 0 else None
        version = 0
        while version <= options.steps:
            version = subscriber.fetch(after=version, timeout=task.PATIENCE)
            generated = model.generate(
                prompts,
                attention_mask=torch.ones_like(prompts),
                do_sample=True,
                min_new_tokens=task.NEW_TOKENS,
                max_new_tokens=task.NEW_TOKENS,
            )
            tokens.copy_(generated.view(task.ROLLOUTS))
            digest = task.digest(model.state_dict())
            if rollouts:
                rollouts.publish(version=version, meta={"digest": digest}).wait(saved=False)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
