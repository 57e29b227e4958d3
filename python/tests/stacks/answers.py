"""An engine answers between its loads, and each answer must equal that of a cold start of its version.

The tests run a few models. For all families, with so many engines at a time:

    scripts/stacks run sglang env -C python/tests python -m stacks.answers Sglang 4
    scripts/stacks run vllm env -C python/tests python -m stacks.answers Vllm 4

Each engine is forked from a process that has imported it, and has no HTTP server.
"""

import argparse
import contextlib
import functools
import importlib
import json
import logging
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import every_family
import numpy as np
import torch
import transformers
from conftest import COMMAND, running
from safetensors.torch import load_file, save_file

import reshard
from reshard._engines.live.reachable import digests, reachable

from . import models
from .sweep import LACKING, TOO_LARGE

PROMPTS = [[5, 17, 40, 9, 77, 3], list(range(10, 50))]
#: The first is loaded by the engine, and the others through a map. A run of all families has one more.
VERSIONS = int(os.environ.get("VERSIONS", "2"))
#: How long one engine may take for all of its loads and answers.
LIMIT_S = 600


def _saved(make):
    return lambda seed, folder: models.save(make(seed).bfloat16(), folder)


def _edit(folder: Path, change) -> None:
    tensors = {name: it.clone() for name, it in load_file(folder / "model.safetensors").items()}
    save_file(change(tensors), folder / "model.safetensors", {"format": "pt"})


def _pooling(seed: int, folder: Path) -> None:
    (model := models.bert(seed)).config.position_embedding_type = "absolute"
    models.save(model.bfloat16(), folder)


def _reward(seed: int, folder: Path, *, has_bias: bool = False) -> None:
    sizes = {**models.SIZES, "intermediate_size": 512, "num_key_value_heads": 2}
    config = transformers.Qwen2Config(**sizes, num_labels=1, pad_token_id=0)
    models.save(
        models._random(config, seed, transformers.AutoModelForSequenceClassification).bfloat16(), folder
    )
    if has_bias:
        _edit(folder, lambda it: it | {"score.bias": torch.tensor([2.0 + seed]).bfloat16()})


def _paddle(seed: int, folder: Path) -> None:
    """SGLang's tower keeps the positions of each size of image that it has seen."""
    rope = {"rope_type": "default", "rope_theta": 5e5, "mrope_section": [8, 12, 12]}
    text = {**models.SIZES, "intermediate_size": 512, "num_key_value_heads": 2, "head_dim": 64}
    vision = {"hidden_size": 64, "intermediate_size": 128, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.PaddleOCRVLConfig(
        text_config=text | {"rope_parameters": rope, "tie_word_embeddings": False},
        vision_config=vision | {"image_size": 112, "tokens_per_second": 2},
        tie_word_embeddings=False,
    )
    models.save(models._random(config, seed, transformers.AutoModelForImageTextToText).bfloat16(), folder)
    unused = "visual.vision_model.embeddings.packing_position_embedding.weight"
    _edit(folder, lambda it: it | {unused: torch.zeros(32768, 64, dtype=torch.bfloat16)})


#: How each version is saved, and what its engine is asked.
CASES = {
    "dense": (_saved(models.llama), "text"),
    "mixture": (_saved(models.mixture), "text"),
    "constants": (_saved(models.gemma), "anything"),
    "pooling": (_pooling, "embed"),
    "reward": (_reward, "classify"),
    "reward with a bias": (functools.partial(_reward, has_bias=True), "classify"),
    "LLaVA": (models.llava, "image"),
    "PaddleOCR-VL": (_paddle, "image"),
}


def _of_family(family: str, seed: int, folder: Path) -> None:
    model = every_family.tiny(family)
    torch.manual_seed(seed)
    models.nudge(model, share=1, by=0.02)
    models.save(model, folder)


class Vllm:
    IMPORTS = ("vllm.entrypoints.llm", "vllm.v1.worker.cpu_worker")

    @staticmethod
    def has(architecture: str) -> bool:
        from vllm import ModelRegistry

        return architecture in ModelRegistry.get_supported_archs()

    def __init__(self, folder: Path, task: str, name: str | None, is_dummy: bool) -> None:
        from vllm import LLM
        from vllm.model_executor.models import registry

        registry._run_in_subprocess = lambda inspect: inspect()
        torch.compiler.set_stance("force_eager")
        options = {"weight_transfer_config": {"backend": "reshard"}} if name else {}
        options |= {"skip_tokenizer_init": True, "language_model_only": True} if task == "anything" else {}
        self._task = task
        self._llm = LLM(
            str(folder),
            dtype="bfloat16",
            enforce_eager=True,
            max_model_len=64,
            max_num_seqs=2,
            kv_cache_memory_bytes=100_000_000,
            distributed_executor_backend="uni",
            load_format="dummy" if is_dummy else "auto",
            **options,
        )
        if name:
            self._llm.init_weight_transfer_engine({"init_info": {"model": name}})

    def load(self, version: int) -> None:
        self._llm.start_weight_update()
        self._llm.update_weights({"update_info": {"version": version}})
        self._llm.finish_weight_update()

    def has_a_map(self) -> bool:
        def ask(worker) -> bool:
            return (load := worker.weight_transfer_engine._load) is not None and load.map is not None

        return self._llm.collective_rpc(ask)[0]

    def answer(self) -> list:
        import PIL.Image
        from vllm import SamplingParams

        prompts = [{"prompt_token_ids": it} for it in PROMPTS]
        if self._task in ("embed", "classify"):
            found = (self._llm.encode(it, pooling_task=self._task, use_tqdm=False)[0] for it in prompts)
            return [it.outputs.data.tolist() for it in found]
        if self._task == "image":
            image = PIL.Image.fromarray(np.random.default_rng(0).integers(0, 255, (28, 28, 3), np.uint8))
            prompts.append({"prompt": "5 <image> 7", "multi_modal_data": {"image": image}})
        sampling = SamplingParams(temperature=0, max_tokens=3, logprobs=5, ignore_eos=True, detokenize=False)
        found = (self._llm.generate(it, sampling, use_tqdm=False)[0].outputs[0] for it in prompts)
        return [[(key, it.logprob) for key, it in step.items()] for each in found for step in each.logprobs]


class Sglang:
    IMPORTS = ("sglang.benchmark.model_batch", "sglang.srt.models.registry", "reshard.sglang._rank")

    @staticmethod
    def has(architecture: str) -> bool:
        from sglang.srt.models.registry import ModelRegistry

        return architecture in ModelRegistry.get_supported_archs()

    def __init__(self, folder: Path, task: str, name: str | None, is_dummy: bool) -> None:
        from sglang.benchmark import model_batch as their

        from reshard.sglang import _warm_up

        from . import sglang_rank

        if name:
            sglang_rank.hook()
        their.ServerArgs.add_cli_args(parser := argparse.ArgumentParser())
        words = [f"--model-path={folder}", "--device=cpu", "--dtype=bfloat16", "--context-length=64"]
        words += ["--attention-backend=torch_native", "--disable-radix-cache", "--disable-custom-all-reduce"]
        words += ["--max-total-tokens=512", "--max-running-requests=4", "--log-level=error"]
        words += ["--load-format=dummy"] * is_dummy + ["--is-embedding"] * (task in ("embed", "classify"))
        arguments = their.ServerArgs.from_cli_args(parser.parse_args([*words, "--skip-tokenizer-init"]))
        arguments.resolve_once()
        ports = SimpleNamespace(nccl_port=sglang_rank.loaders._free_port())
        with mock.patch.object(their, "get_tokenizer"):
            self._bench, _, _ = their._load_rank_model(arguments, ports, 0, 0, False)
        self._their, self._rank, self._name, self._task = their, sglang_rank, name, task
        if name:
            # As before a capture of graphs, which CPUs lack.
            _warm_up.watched(lambda _: self._warm_up(), self._bench.torch_runner)
            sglang_rank.attach(self._bench.torch_runner)

    def _warm_up(self) -> None:
        with mock.patch.object(self, "_task", "text" if self._task == "image" else self._task):
            self.answer()

    def load(self, version: int) -> None:
        self._rank.load(self._rank.stage(self._name, version))

    def has_a_map(self) -> bool:
        return self._rank.way() != "reload"

    def answer(self) -> list | dict:
        """A family that needs Triton can't compute on CPUs, so its tensors stand for its answers."""
        try:
            return self._computed()
        except Exception:
            if self._task != "anything":
                raise
            return digests(reachable(self._bench.torch_runner.model))

    @torch.no_grad()
    def _computed(self) -> list:
        runner, found = self._bench.torch_runner, []
        for prompt in PROMPTS:
            self._bench.clear()
            requests = self._their.prepare_synthetic_inputs_for_latency_test(1, len(prompt), [prompt])
            if self._task in ("embed", "classify"):
                with mock.patch.object(runner, "sample", side_effect=LookupError) as sample:
                    with contextlib.suppress(LookupError):
                        self._bench.extend(requests)
                    found.append(sample.call_args.args[0].embeddings)
            else:
                tokens, logits, batch = self._bench.extend(requests)
                found += [logits.clone(), self._bench.decode(tokens, batch)[1].clone()]
        if self._task == "image":
            pixels = torch.randn(36, 3, 14, 14, generator=torch.Generator().manual_seed(0))
            item = SimpleNamespace(feature=pixels, image_grid_thw=torch.tensor([[1, 6, 6]]))
            found.append(runner.model.get_image_feature([item]))
        return [it.float().tolist() for it in found]


def _cold(kind, folder: Path, task: str) -> list:
    return kind(folder, task, None, False).answer()


def _following(
    kind, folder: Path, task: str, name: str, is_dummy: bool
) -> tuple[list, list[bool], list[str]]:
    """The answers after each load, whether the next has a map, and reshard's warnings."""
    engine, answers, maps, said = kind(folder, task, name, is_dummy), [], [], []
    (handler := logging.Handler(logging.WARNING)).emit = lambda it: said.append(it.getMessage())
    for it in ("reshard", "vllm.reshard"):
        logging.getLogger(it).addHandler(handler)
        logging.getLogger(it).setLevel(logging.WARNING)
    engine.answer()
    for version in range(1, VERSIONS + 1):
        engine.load(version)
        answers.append(engine.answer())
        maps.append(engine.has_a_map())
    return answers, maps, said


def _forked(function, *arguments):
    """What it returns, or the error as a `RuntimeError`."""

    def run() -> None:
        try:
            writer.send((function(*arguments), None, list(sys.modules)))
        except BaseException as error:
            logging.exception("the engine has failed")
            writer.send((None, repr(error), []))
        os._exit(0)

    reader, writer = multiprocessing.Pipe(duplex=False)
    (process := multiprocessing.get_context("fork").Process(target=run)).start()
    writer.close()
    try:
        result, failure, imported = reader.recv() if reader.poll(LIMIT_S) else (None, "it hangs", [])
    except EOFError:
        result, failure, imported = None, "it has crashed", []
    process.kill()
    process.join()
    # Imports are most of a start, and the next engines then have them.
    for name in (it for it in imported if it not in sys.modules):
        with contextlib.suppress(Exception):
            importlib.import_module(name)
    if failure:
        raise RuntimeError(failure)
    return result


def _save(case: str, root: Path) -> None:
    save = CASES[case][0] if case in CASES else functools.partial(_of_family, case)
    for seed in range(VERSIONS + 1):
        save(seed, root / str(seed))
        path = root / str(seed) / "config.json"
        config = json.loads(
            path.read_text(), object_hook=lambda it: it | LACKING.get(it.get("model_type"), {})
        )
        path.write_text(json.dumps(config))


def _is_same(own: list | dict, cold: list | dict) -> bool:
    if isinstance(cold, dict) and (others := [path for path, it in cold.items() if own.get(path) != it]):
        print("DIFFERENT", others)
    return not others if isinstance(cold, dict) else own == cold


def _outcomes(kind, case: str, name: str, root: Path, starts: tuple[str, ...]) -> dict[str, str]:
    task = CASES[case][1] if case in CASES else "anything"
    try:
        _forked(_save, case, root)
        cold = [_forked(_cold, kind, root / str(it), task) for it in range(1, VERSIONS + 1)]
    except RuntimeError as error:
        return {"cold": f"doesn't run: {error}"}
    if "nan," in str(cold) or cold[-1] == cold[-2]:
        return {"cold": "doesn't run: its answers don't tell its versions apart"}
    for seed in range(1, VERSIONS + 1):
        subprocess.run([*COMMAND, "import", name, root / str(seed)], check=True, capture_output=True)
    found = {}
    for start in starts:
        if start == "dummy":
            (root / "0" / "model.safetensors").unlink()
        try:
            answers, maps, said = _forked(_following, kind, root / "0", task, name, start == "dummy")
        except RuntimeError as error:
            found[start] = f"fails: {error}"
            continue
        wrong = [
            at for at, (own, it) in enumerate(zip(answers, cold, strict=True), 1) if not _is_same(own, it)
        ]
        exact = "exact in its tensors" if isinstance(cold[0], dict) else "exact"
        found[start] = f"wrong for {wrong}" if wrong else exact if all(maps) else f"{exact}, {maps}: {said}"
    return found


def outcomes(engine: str, case: str, name: str, starts=("checkpoint", "dummy")) -> dict[str, str]:
    """For a process of `hosts`. "exact" also says that each update after the first went through a map."""
    kind = globals()[engine]
    os.environ.update(VLLM_ENABLE_V1_MULTIPROCESSING="0", VLLM_CPU_OMP_THREADS_BIND="nobind")
    os.environ.update(VLLM_LOGGING_LEVEL="WARNING", OMP_NUM_THREADS="1")
    torch.set_num_threads(1)
    for it in kind.IMPORTS:
        importlib.import_module(it)
    if case not in CASES and not kind.has(every_family.CLASSES[case]):
        return {}
    root = Path(tempfile.mkdtemp())
    try:
        return _outcomes(kind, case, name, root, starts)
    finally:
        shutil.rmtree(root)


def hosts(count: int = 1) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(count, multiprocessing.get_context("spawn"))


if __name__ == "__main__":
    os.environ.setdefault("VERSIONS", "3")
    chosen = sys.argv[3:] or [*CASES, *sorted(every_family.CLASSES.keys() - TOO_LARGE)]
    with running(2), hosts(int(sys.argv[2])) as pool, reshard.connect() as store:
        rows = [pool.submit(outcomes, sys.argv[1], it, f"m{at}") for at, it in enumerate(chosen)]
        for at, (case, row) in enumerate(zip(chosen, rows, strict=True)):
            for start, outcome in row.result().items():
                print("SWEPT", case, start, outcome.replace("\n", " ")[:400], sep=" | ", flush=True)
            with contextlib.suppress(reshard.NotFound):
                store.remove_model(f"m{at}")
