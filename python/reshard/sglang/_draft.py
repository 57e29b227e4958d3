"""The draft models that SGLang has built from its target's checkpoint, as for MTP layers."""

from __future__ import annotations

from collections.abc import Collection, Iterator
from typing import Any

import torch
from sglang.srt.speculative import pp_draft_embedding as embeddings

import reshard
from reshard._engines import drafts
from reshard._engines.drafts import Tensors, is_one_checkpoint, misfit

from ._fit import Served
from ._rehearsal import load, rehearsing, updating


def drafts_of(scheduler: Any) -> list[Draft]:
    """Those that versions have layers for. Any other has a checkpoint of its own."""
    target, worker = scheduler.tp_worker.model_runner, scheduler.draft_worker
    runners = [it for _, it in worker.weight_update_runners()] if worker is not None else []
    borrowed = {*target.model.parameters(), *(it for it, _, _ in _short_heads(scheduler))}
    own = (
        it for it in runners if is_one_checkpoint(it.model_config.model_path, target.model_config.model_path)
    )
    return [Draft(it, borrowed, worker) for it in own]


def models_of(scheduler: Any) -> torch.nn.ModuleList:
    """The target and all drafts."""
    runners = [it for _, it in worker.weight_update_runners()] if (worker := scheduler.draft_worker) else []
    return torch.nn.ModuleList(it.model for it in (scheduler.tp_worker.model_runner, *runners))


@torch.no_grad()
def follow_the_head(scheduler: Any) -> None:
    """With `--speculative-token-map`, any draft has a copy of some rows of the target's head."""
    for short, head, rows in _short_heads(scheduler):
        short.copy_(head[rows])


def _short_heads(scheduler: Any) -> Iterator[tuple[torch.Tensor, torch.Tensor, torch.Tensor]]:
    worker = getattr(scheduler.draft_worker, "draft_worker", None)
    rows = getattr(worker, "hot_token_id", None)
    # An EAGLE-3 draft has its own head for those tokens.
    if worker is not None and isinstance(rows, torch.Tensor) and not worker.speculative_algorithm.is_eagle3():
        _, head = embeddings.resolve_target_embed_and_head(scheduler.tp_worker.model_runner.model)
        # So has a draft that stands alone, for all tokens.
        if len(short := worker.draft_runner.model.lm_head.weight) == len(rows):
            yield short, head, rows


class Draft(drafts.Draft):
    def __init__(self, runner: Any, borrowed: Collection[torch.Tensor], worker: Any) -> None:
        self._served, self._worker = Served(runner), worker
        super().__init__(runner.model, borrowed, is_void=self._served.is_void)
        found = embeddings.find_draft_embedding_param(runner.model)
        is_given = (
            found and found[1] not in borrowed and not getattr(runner.model, "loaded_input_embedding", 0)
        )
        #: Its copy of the embedding, which SGLang gives it on a pipeline's stage that lacks the target's.
        self._embedding: Any = found[1] if is_given else None

    def rehearse(self, tensors: Tensors) -> None:
        with self.shielded(), rehearsing(self._served.runner):
            self._load(self._served.runner, tensors)

    def check(self, info: reshard.Info, names: Collection[str]) -> None:
        served = self._served
        if reason := getattr(self._worker, "_draft_weight_update_error", None) or served.obstacle():
            raise misfit(info, reason)
        try:
            with self.shielded():
                found = served.rehearse_tensors({it: info.tensors[it] for it in names}, "it", self._load)
                usual = (
                    served.rehearse_tensors(served.known, "its checkpoint", self._load)
                    if served.known
                    else found
                )
                served.check_filled(info.version, found, usual, ())
        except reshard.InvalidArgument as error:
            raise misfit(info, error) from error

    def load(self, tensors: Tensors) -> None:
        with self.shielded(), updating(self._served.runner):
            self._load(self._served.runner, tensors)

    def _load(self, runner: Any, tensors: Tensors) -> None:
        def noting_the_embedding() -> Iterator[tuple[str, torch.Tensor]]:
            for name, tensor in tensors:
                if self._embedding is not None and embeddings._is_input_embedding_key(name):
                    self._embedding.weight_loader(self._embedding, tensor)
                yield name, tensor

        load(runner, noting_the_embedding())
