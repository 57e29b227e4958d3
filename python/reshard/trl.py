"""Has a trainer of TRL 1.21 send its weights through reshard, to one `vllm serve` or to a fleet.

trainer = reshard.trl.synced(GRPOTrainer, "policy")(model=..., args=...)
trainer = reshard.trl.published(GRPOTrainer, Fleet("policy", replicas=64))(model=..., args=...)
"""

from __future__ import annotations

import copy
import functools
import hashlib
import tempfile
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import KW_ONLY, dataclass
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

import torch
from accelerate.utils import broadcast_object_list
from torch.distributed.fsdp import FullyShardedDataParallel
from transformers import TrainerCallback
from trl.generation import vllm_generation
from trl.generation.vllm_client import VLLMClient
from vllm.distributed.weight_transfer.clients import HTTPVLLMWeightSyncClient

import reshard
from reshard._arguments import flag, natural, refuse
from reshard._following import Running, running_of
from reshard.vllm._gathered import has_layers_of_peft
from reshard.vllm._gathered_source import GatheredSource
from reshard.vllm._precision import Precision
from reshard.vllm._publishing import Files, Kept, Publishing
from reshard.vllm._questions import patience, served_format
from reshard.vllm._samples import Demands, insist_on_a_version, insist_on_the_last_sync, insisting_loop
from reshard.vllm.trainer import ReshardTrainerInitInfo, TrainerEngine

Trainer = TypeVar("Trainer")


def synced(
    trainer: type[Trainer],
    model: str = "policy",
    *,
    url: str | None = None,
    timeout: float | None = None,
    frozen: Collection[str] = (),
    running: Running = "recompute",
    allow_nonfinite: bool = False,
) -> type[Trainer]:
    """Return a subclass of a trainer that generates with `use_vllm=True` and `vllm_mode="server"`.

    Args:
        trainer: Such as `GRPOTrainer` or `RLOOTrainer`.
        model: The name that its versions get in the store.
        url: The cluster's URL. The default is `$RESHARD_URL`.
        timeout: Seconds for each wait of a sync, such as for the server to plan its first load.
        frozen: The modules that the trainer may lack, as a `Publisher` takes them.
        running: Whether the server's running requests "recompute" their KV cache, "keep" it, or "finish".
        allow_nonfinite: Publish a step that has a NaN or a new infinity too, as a `Publisher` does with it.
    """
    running_of(running)
    options = {"frozen": frozen, "allow_nonfinite": flag("allow_nonfinite", allow_nonfinite)}

    def __init__(self: Any, *arguments: Any, **keywords: Any) -> None:
        # The constructor refuses any device but CUDA's, for NCCL's sake. `_Sender` checks the server.
        with mock.patch.object(VLLMClient, "_check_weight_transfer"):
            trainer.__init__(self, *arguments, **keywords)
        generation = _generation_of(self)
        # TRL would otherwise hand a LoRA adapter to the server through a shared folder.
        generation.lora_sync = False
        generation._weight_transfer_engine = _Sender(self, model, url, timeout, options, running)

    return type(trainer.__name__, (trainer,), {"__init__": __init__})


@dataclass(frozen=True)
class Fleet:
    """The replicas that follow one model.

    Attributes:
        model: The model's name in the store.
        replicas: How many must have each version before training goes on. No other answers until it has.
            With 0, nothing waits.
        dtype: What they compute in. f32 weight matrices are published in it.
        quantize: The format that they serve, as a `Publisher` takes it.
        frozen: The modules that the trainer may lack, and that they then keep.
        allow_nonfinite: Whether they get a step that has a NaN or a new infinity.
    """

    model: str
    _: KW_ONLY
    replicas: int
    dtype: torch.dtype = torch.bfloat16
    quantize: Any = None
    frozen: Collection[str] = ()
    allow_nonfinite: bool = False

    def __post_init__(self) -> None:
        flag("allow_nonfinite", self.allow_nonfinite)
        natural("replicas", self.replicas)


def published(
    trainer: type[Trainer], *fleets: Fleet, url: str | None = None, timeout: float | None = None
) -> type[Trainer]:
    """Return a subclass of a trainer that only publishes, for replicas that `reshard follow` updates.

    Args:
        trainer: Such as `GRPOTrainer` or `AsyncGRPOTrainer`. Its server's URL may be a load balancer's.
        fleets: One for each format that is served.
        url: The cluster's URL. The default is `$RESHARD_URL`.
        timeout: Seconds for each wait of a sync, such as for the replicas to start.
    """
    models = {it.model for it in fleets if isinstance(it, Fleet)}
    if not fleets or len(models) < len(fleets):
        raise refuse("fleets", 'one or more like Fleet("policy", replicas=4), each of its own model', fleets)
    methods = _asynchronous if hasattr(trainer, "_sync_weight_merged") else _taking_turns
    return type(
        trainer.__name__, (trainer,), methods(trainer, lambda it: _FleetSender(it, fleets, url, timeout))
    )


class _Ending(TrainerCallback):
    """Leaves the trained model saved in the store. TRL itself syncs only for a generation that follows."""

    #: That of the last sync.
    _step: int | None = None
    #: That of the best checkpoint, once a training has ended by loading it.
    _best_step: int | None = None

    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        trainer.add_callback(self)

    def on_train_begin(self, *_: Any, **__: Any) -> None:
        self._best_step = None

    def _step_of_weights(self) -> int:
        return int(self._trainer.state.global_step if self._best_step is None else self._best_step)

    def _save(self, publishings: Sequence[Publishing]) -> None:
        """It waits for no engine, so that a dead one can't fail a training that is complete."""
        trainer = self._trainer
        if trainer.args.load_best_model_at_end and (folder := trainer.state.best_model_checkpoint):
            # `best_global_step` may be that of an evaluation which saved nothing.
            self._best_step = int(Path(folder).name.rpartition("-")[2])
        step = self._step_of_weights()
        is_published = self._step == step and not trainer.args.load_best_model_at_end
        # TRL syncs only for a new step, which neither the best model nor another `train()` need bring.
        self._step, trainer._last_loaded_step = None, -1
        for publishing in publishings:
            if not (is_published and publishing.wait_until_saved()):
                version = publishing.commit(step)
                if not publishing.wait_until_saved():
                    raise reshard.Lost(f"version {version}, which has the trained model, was lost unsaved")


class _Sender(_Ending):
    """What TRL calls in place of vLLM's NCCL engine. TRL resets the server's caches afterwards."""

    def __init__(
        self,
        trainer: Any,
        model: str,
        url: str | None,
        timeout: float | None,
        options: dict[str, Any],
        running: Running,
    ) -> None:
        super().__init__(trainer)
        self._generation = trainer.vllm_generation
        self._init = ReshardTrainerInitInfo(model, url, timeout, rank=trainer.accelerator.process_index)
        self._init.publisher, self._init.running = dict(options), running
        client = self._generation.vllm_client if self._init.is_sender else None
        ((self._url, server),) = broadcast_object_list(
            [client and (client.base_url, client.get_server_info())]
        )
        if (server["weight_transfer_config"] or {}).get("backend") != "reshard":
            raise reshard.InvalidArgument(
                f"""start {self._url} with --weight-transfer-config '{{"backend": "reshard"}}'"""
            )
        if server["model_config"]["quantization"] is not None:
            (served,) = broadcast_object_list([client and served_format(self._client(), timeout)])
            if refusal := served.get("refusal"):
                raise reshard.InvalidArgument(f"the server at {self._url} has a quantised model: {refusal}")
        self._dtype: torch.dtype = getattr(torch, server["model_config"]["dtype"].removeprefix("torch."))

    def send_weights(self) -> None:
        self._engine.send_weights(step := self._step_of_weights())
        self._step = step

    def on_train_end(self, *_: Any, **__: Any) -> None:
        self._save([self._engine._publishing])

    # The model is wrapped and sharded only once training has begun.
    @functools.cached_property
    def _engine(self) -> TrainerEngine:
        source, options = _source_of(self._trainer, self._dtype)
        self._init.publisher |= options
        engine = TrainerEngine(self._init, self._client(), source)
        engine._publishing.keywords_for = _merging
        if self._init.is_sender:
            insist_on_the_last_sync(self._generation.vllm_client, engine)
        return engine

    def _client(self) -> HTTPVLLMWeightSyncClient:
        return HTTPVLLMWeightSyncClient(self._url, timeout=patience(self._init.timeout))


def _source_of(trainer: Any, dtype: torch.dtype) -> tuple[Any, dict[str, Any]]:
    """What to publish for engines of this dtype, and the publisher's keywords."""
    generation = getattr(trainer, "vllm_generation", None)
    model = trainer.model if generation is None else generation.model
    if generation is not None:
        backend = generation._dist
        # torch.compile puts its wrapper around FSDP's.
        root = getattr(trainer.model, "_orig_mod", trainer.model)
        if backend.fsdp_version == 1 and isinstance(root, FullyShardedDataParallel):
            # TRL has the model from before it was wrapped, and would miss the root's own parameters.
            (generation := copy.copy(generation)).model = model = root
            # Before a forward pass, each unit that TRL gathers would otherwise take itself for a root.
            root.check_is_root()
        # TRL would leave a LoRA under FSDP1 unmerged, so that is published from FSDP's state dict.
        is_flat = backend.fsdp_version == 1 and not has_layers_of_peft(model)
        if backend.is_zero3 or is_flat or getattr(model, "is_quantized", False):
            # No rank has plain boxes of these, so TRL gathers or dequantises each tensor in turn.
            return GatheredSource(generation, dtype), {}
    return model, {"names": "checkpoint", "store_as": Precision(model, dtype).store_as()}


def _merging(source: Any) -> dict[str, Any]:
    """transformers' own `add_adapter` leaves the model unwrapped, and may come after a sync."""
    if isinstance(source, GatheredSource):
        return {}
    return {"merge_lora": has_layers_of_peft(source)}


class _FleetSender(_Ending):
    """Publishes a trainer's model for each fleet, and waits for their replicas. Every rank calls it."""

    def __init__(self, trainer: Any, fleets: Sequence[Fleet], url: str | None, timeout: float | None) -> None:
        super().__init__(trainer)
        self._fleets, self._url, self._timeout = fleets, url, timeout
        self._kept, self.demands = Kept(), Demands([it.model for it in fleets])

    def on_train_end(self, *_: Any, **__: Any) -> None:
        """It also frees the snapshots. A later sync opens new publishers."""
        self._save(self._publishings)
        for publishing in vars(self).pop("_publishings"):
            publishing.close()

    def send(self) -> None:
        versions = [it.commit(self._step_of_weights()) for it in self._publishings]
        first, self._step = self._publishings[0], self._step_of_weights()

        def wait() -> None:
            for fleet, version in zip(self._fleets, versions, strict=True):
                if fleet.replicas and self._trainer.accelerator.is_main_process:
                    first.store._wait_for_replicas(fleet.model, version, fleet.replicas, self._timeout)

        first.call("wait for the replicas").agree(wait)
        if all(it.replicas for it in self._fleets):
            self.demands.note_sync(min(versions), self._step)

    # The model is wrapped and sharded only once training has begun.
    @functools.cached_property
    def _publishings(self) -> list[Publishing]:
        rank, publishings = self._trainer.accelerator.process_index, []
        for fleet in self._fleets:
            source, options = _source_of(self._trainer, fleet.dtype)
            options |= {"quantize": fleet.quantize, "frozen": fleet.frozen}
            options["allow_nonfinite"] = fleet.allow_nonfinite
            init = ReshardTrainerInitInfo(fleet.model, self._url, self._timeout, publisher=options, rank=rank)
            publishings.append(Publishing(init, source, kept=self._kept))
            publishings[-1].keywords_for = _merging
            publishings[-1].files = Files(self._tokenizer_files, self._tokenizer_mark)
        return publishings

    def _tokenizer_mark(self) -> bytes:
        """Saving takes too long for each sync, and also writes how the last call has padded."""
        processor = self._trainer.processing_class
        parts = [
            getattr(it, name, None)
            for it in (processor, getattr(processor, "tokenizer", None))
            for name in ("name_or_path", "chat_template", "special_tokens_map", "added_tokens_decoder")
        ]
        return hashlib.sha256(repr(parts).encode()).digest()

    def _tokenizer_files(self) -> dict[str, bytes]:
        """With these a replica needs nothing on its disk."""
        with tempfile.TemporaryDirectory() as folder:
            self._trainer.processing_class.save_pretrained(folder)
            paths = filter(Path.is_file, Path(folder).rglob("*"))
            return {it.relative_to(folder).as_posix(): it.read_bytes() for it in paths}


def _taking_turns(trainer: type[Any], sender_of: Callable[[Any], _FleetSender]) -> dict[str, Any]:
    """The methods of a trainer that generates between its steps."""

    def __init__(self: Any, *arguments: Any, **keywords: Any) -> None:
        # TRL's constructor would wait for a ready replica, and none is ready before the first version.
        with (
            mock.patch.object(vllm_generation, "VLLMClient", _ClientToBe),
            mock.patch.object(vllm_generation, "select_adapter_sync", return_value=False),
        ):
            trainer.__init__(self, *arguments, **keywords)
        generation, sender = _generation_of(self), sender_of(self)

        def sync_weights() -> None:
            sender.send()
            if isinstance(client := getattr(generation, "vllm_client", None), _ClientToBe):
                generation.vllm_client = VLLMClient(**client.keywords)
                insist_on_a_version(
                    generation.vllm_client, sender.demands, client.uses_logprobs, sender._timeout
                )

        generation.sync_weights = sync_weights

    return {"__init__": __init__}


def _asynchronous(trainer: type[Any], sender_of: Callable[[Any], _FleetSender]) -> dict[str, Any]:
    """The methods of a trainer whose generation never stops."""

    def __init__(self: Any, *arguments: Any, **keywords: Any) -> None:
        trainer.__init__(self, *arguments, **keywords)
        if self.args.token_budget is None:
            raise reshard.InvalidArgument(
                "give the trainer a token_budget, such as the replicas' max_model_len: TRL would ask a "
                "replica for it, and none is ready before the first version"
            )
        self.weight_transfer, self._fleet_sender = None, sender_of(self)
        # Only the main process has a worker, and one of the user's own may make its requests otherwise.
        if loop := getattr(self.rollout_worker, "_loop_cls", None):
            self.rollout_worker._loop_cls = functools.partial(
                insisting_loop, loop, self._fleet_sender.demands
            )

    def _sync_weight_merged(self: Any, start: float) -> tuple[float, float, float]:
        self._fleet_sender.send()
        # A sample gets this label as it begins, so the label must not run ahead of the replicas.
        if self.accelerator.is_main_process:
            self.model_version += 1
            self.rollout_worker.update_model_version(self.model_version)
        return start, start, time.time()

    return {
        "__init__": __init__,
        "_sync_weight_merged": _sync_weight_merged,
        "_init_lora_sync": lambda *_: False,
    }


class _ClientToBe:
    """Stands for TRL's client while a trainer is made."""

    def __init__(self, **keywords: Any) -> None:
        self.keywords, self.uses_logprobs = keywords, False

    def _check_weight_transfer(self, device: torch.device) -> None:
        pass

    def get_server_info(self) -> dict[str, Any]:
        """TRL asks only if it trains with the replicas' log-probabilities. Requests then demand these."""
        self.uses_logprobs = True
        return {"model_config": {"logprobs_mode": "processed_logprobs", "return_sampling_mask": False}}


def _generation_of(trainer: Any) -> Any:
    generation = getattr(trainer, "vllm_generation", None)
    if generation is None or generation.mode != "server":
        raise reshard.InvalidArgument('reshard needs a trainer with use_vllm=True and vllm_mode="server"')
    return generation
