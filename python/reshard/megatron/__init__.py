"""Any model that Megatron-Bridge converts as a source, under the names and shapes of its checkpoint.

reshard.torch.Publisher(store, "policy", reshard.megatron.source(model_chunks, bridge)).publish(step=step)
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
import torch.distributed as dist

from reshard._collector import uncollected
from reshard._torch.ranks.team import Team
from reshard.torch import Part

from ._export import Export
from ._live import Live
from ._recording import Recording
from ._settings import checked_chunks

__all__ = ["source"]


def source(
    model_chunks: torch.nn.Module | Sequence[torch.nn.Module],
    bridge: Any,
    *,
    group: dist.ProcessGroup | None = None,
    timeout: float | None = None,
) -> Callable[[], Mapping[str, list[Part]]]:
    """A source for `reshard.torch.Publisher`, of the tensors that `bridge.export_hf_weights` would give.

    All ranks call this together. It records where Bridge puts each element of this rank's parameters, and
    checks that against Bridge's gathered export. The source then makes no collective call. The check takes
    one tensor of each kind, or every tensor if the bridge, a mapping or a hook has code that isn't Bridge's.

    Args:
        model_chunks: This rank's model, or its list of them, with or without Megatron's wrappers.
        bridge: The model's `AutoBridge`.
        group: The ranks that hold the model between them. The default is all ranks.
        timeout: Seconds to wait for the other ranks, outside Bridge's own collectives.
    """
    call = Team(dist.group.WORLD if group is None and dist.is_initialized() else group).call(
        "reshard.megatron.source()", timeout
    )
    chunks: list[Any] = []
    recordings: list[Recording] = []

    def record() -> list[int]:
        recordings.append(Recording(Export(bridge, chunks)))
        return recordings[0].samples()

    # No rank may enter Bridge's collectives unless all do.
    call.agree(lambda: chunks.extend(checked_chunks(model_chunks, bridge)))
    with uncollected():
        samples = sorted(set().union(*call.distinct(record)))
    # This has real tensors, which a cycle must not keep.
    call.agree(lambda: recordings[0].check(samples))
    return Live(recordings[0])
