"""How much of a language model's bf16 weights a real training step changes, and how many bytes that costs.

The model trains in fp32 with Adam and publishes bf16 copies to a local cluster. The reader uses no node, so
everything that it receives crosses its own TCP counters. It prints one JSON line per step, then one per rate.
With --quantize it publishes those formats too, side by side, and counts a reader's bytes for each.
"""

import argparse
import contextlib
import json
import statistics
from collections.abc import Callable, Iterator
from pydoc_data.topics import topics

import torch
from local_cluster import local_cluster
from transformers import AutoModelForCausalLM, AutoTokenizer

import reshard
from reshard.torch import Publisher, Subscriber, iter_weights


def batches(options: argparse.Namespace) -> Iterator[torch.Tensor]:
    """Passages of Python's language reference, which is the longest prose that every installation has."""
    tokenizer = AutoTokenizer.from_pretrained(options.model)
    tokens = torch.tensor(tokenizer.encode("\n".join(topics.values()), verbose=False))
    generator = torch.Generator().manual_seed(0)
    for _ in range(options.steps):
        starts = torch.randint(len(tokens) - options.tokens, (options.batch, 1), generator=generator)
        yield tokens[starts + torch.arange(options.tokens)]


def bf16_bits(model: torch.nn.Module) -> torch.Tensor:
    return torch.cat([it.detach().bfloat16().flatten() for it in model.parameters()]).view(torch.int16)


def spread(model: torch.nn.Module) -> None:
    """Gives the fp32 weights random low bits, as long training does, without changing their bf16 values.

    A bf16 checkpoint starts every weight as far from the next rounding boundary as it can be, so a short run
    from it changes far fewer elements than a long one.
    """
    generator = torch.Generator().manual_seed(0)
    for parameter in model.parameters():
        bits = parameter.detach().view(torch.int32)
        low = torch.randint(-0x7FFF, 0x8000, bits.shape, dtype=torch.int32, generator=generator)
        bits.copy_(parameter.detach().bfloat16().float().view(torch.int32) + low * (parameter != 0))


@contextlib.contextmanager
def quantised(trainer: torch.nn.Module, name: str, quantize: str) -> Iterator[Callable[[], int]]:
    """Gives a function that syncs the model in this format, and returns the bytes that its reader got."""
    with (
        reshard.connect() as trainer_store,
        reshard.connect(node=False) as store,
        Publisher(trainer_store, name, trainer, store_as=torch.bfloat16, quantize=quantize) as publisher,
    ):
        publisher.publish().wait()
        with Subscriber(store, name, dict(iter_weights(store, name, spool=False))) as subscriber:

            def sync() -> int:
                before = store.traffic().received
                subscriber.fetch(publisher.publish().wait())
                return store.traffic().received - before

            subscriber.fetch()
            yield sync


def steps(options: argparse.Namespace, rate: float) -> Iterator[dict[str, float]]:
    trainer = AutoModelForCausalLM.from_pretrained(options.model, dtype=torch.float32)
    if not options.as_loaded:
        spread(trainer)
    worker = AutoModelForCausalLM.from_config(trainer.config, dtype=torch.bfloat16)
    source, worker = trainer.get_submodule(options.only), worker.get_submodule(options.only)
    optimizer, name = torch.optim.Adam(trainer.parameters(), lr=rate), f"rate-{rate}"
    with (
        reshard.connect() as trainer_store,
        reshard.connect(node=False) as worker_store,
        Publisher(trainer_store, name, source, store_as=torch.bfloat16) as publisher,
        Subscriber(worker_store, name, worker) as subscriber,
        contextlib.ExitStack() as stack,
    ):
        others = {it: stack.enter_context(quantised(source, f"{name}-{it}", it)) for it in options.quantize}
        subscriber.fetch(publisher.publish().wait())
        old = bf16_bits(source)
        for step, batch in enumerate(batches(options), start=1):
            trainer(batch, labels=batch).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
            before = worker_store.traffic().received
            subscriber.fetch(publisher.publish().wait())
            received, new = worker_store.traffic().received - before, bf16_bits(source)
            if not torch.equal(bf16_bits(worker), new):
                raise SystemExit(f"the worker's weights are wrong after step {step}")
            changed, old = int((new != old).sum()) / len(new), new
            yield {
                "step": step,
                "changed": changed,
                "received_bytes": received,
                "received": received / new.nbytes,
                **{f"{quantize}_bytes": sync() for quantize, sync in others.items()},
            }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--learning-rates", type=float, nargs="+", default=[1e-6, 1e-5])
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--batch", type=int, default=2, help="passages per step")
    parser.add_argument("--tokens", type=int, default=128, help="tokens per passage")
    parser.add_argument("--as-loaded", action="store_true", help="don't give the weights random low bits")
    parser.add_argument("--quantize", nargs="+", default=[], help="formats, such as fp8-block")
    parser.add_argument("--only", default="", help="the submodule to publish, such as model.layers")
    options = parser.parse_args()
    with local_cluster():
        for rate in options.learning_rates:
            rows = []
            for row in steps(options, rate):
                rows.append(row)
                print(json.dumps({"learning_rate": rate, **row}), flush=True)
            # Adam's first steps are its largest.
            late = rows[len(rows) // 2 :]
            medians = {key: statistics.median(row[key] for row in late) for key in late[0] if key != "step"}
            print(json.dumps({"learning_rate": rate, "median_of_second_half": medians}), flush=True)


if __name__ == "__main__":
    main()
