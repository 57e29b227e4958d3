"""Heads that are tied to embeddings. An engine's loader skips such a head, whatever it holds."""

from __future__ import annotations

import re
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import torch

import reshard
from reshard._torch.tensors.dtypes import dtype_of

from .forms import ending

HEAD = ("lm_head", "weight")


class TiedHead:
    """A head that a version stores by itself, though the engine computes with the embedding in its place.

    Attributes:
        name: The head's name in the version.
        shards: Buffers for this rank's share of the rows of both, for a reader to fill.
    """

    def __init__(self, head: reshard.TensorInfo, embedding: reshard.TensorInfo, group: Any) -> None:
        rows = head.shape[0]
        start, stop = (rows * it // group.world_size for it in (group.rank_in_group, group.rank_in_group + 1))
        self.name, self._embedding = head.name, embedding.alias_of or embedding.name
        self._dtype = dtype_of(head)
        #: Once the embedding is patched in place, its shards and then the head's.
        self._live: list[reshard.Shard] | None = None
        self.shards = [
            reshard.Shard(
                it.name, torch.empty(stop - start, it.shape[1], dtype=dtype_of(it), device="cpu"), (start, 0)
            )
            for it in (head, embedding)
        ]

    @staticmethod
    def of(model: torch.nn.Module, config: Any, info: reshard.Info, group: Any) -> TiedHead | None:
        """`config` is the engine's `ModelConfig`, and `group` its tensor-parallel group."""
        own = {ending(name) for name, _ in model.named_parameters()}
        head = next((it for it in info.tensors.values() if ending(it.name) == HEAD), None)
        is_tied = says_tied(config)
        # vLLM unties the config of a checkpoint that stores its head, and ties the model again after loading.
        is_tied |= HEAD in {ending(name) for name, _ in model.named_parameters(remove_duplicate=False)}
        if head is None or HEAD in own or not is_tied or len(head.shape) != 2:
            return None
        embedding = embedding_for(info, head.name, head.shape)
        if embedding is None or (embedding.alias_of or embedding.name) == (head.alias_of or head.name):
            return None
        return TiedHead(head, embedding, group)

    def go_beside(self, live: Sequence[reshard.Shard]) -> None:
        """Have `shards` be only the head's, for the rows of the embedding that are among these."""
        own = [it for it in live if it.name == self._embedding]
        self.shards = [replace(it, name=self.name, array=it.array.to(self._dtype, copy=True)) for it in own]
        self._live = [*own, *self.shards]

    def check(self, version: int, copy: Callable[[Sequence[reshard.Shard]], None] | None = None) -> None:
        """After `go_beside` it needs `copy`, which fills other arrays from the staged version."""
        shards = self.shards
        if self._live is not None and copy is not None:
            shards = [replace(it, array=torch.empty_like(it.array, device="cpu")) for it in self._live]
            copy(shards)
        for pair in zip(shards, shards[len(shards) // 2 :], strict=False):
            # A trainer may have cast only one of the two.
            narrow, wide = sorted((it.array for it in pair), key=lambda it: it.itemsize)
            if not torch.equal(narrow, wide.to(narrow.dtype)):
                raise reshard.InvalidArgument(
                    f"tensors {self.name!r} and {self._embedding!r} are tied in the engine, but differ in "
                    f"version {version}; start the engine with tie_word_embeddings=false, or tie them in the "
                    "trainer"
                )


def says_tied(config: Any) -> bool:
    return any(getattr(it, "tie_word_embeddings", 0) for it in (config.hf_config, config.hf_text_config))


def embedding_for(info: reshard.Info, head: str, shape: tuple[int, ...]) -> reshard.TensorInfo | None:
    alike = (it for it in info.tensors.values() if it.shape == shape and it.name != head)
    return next((it for it in alike if re.search("emb|wte", it.name)), None)
