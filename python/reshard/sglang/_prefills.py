"""A prefill server makes a request's first token, so the decoder labels that with the other's version.

The label travels with the KV cache, in spare columns of the row that has the request's room.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable
from typing import Any

from sglang.srt.runtime_context import get_serving
from sglang.srt.utils.weight_versions import WeightVersionEvent

from reshard._engines.least_step import Weights, weights_of

from ._labels import tag_of

SENDING = "sglang.srt.disaggregation.utils.MetadataBuffers.set_buf"
RECEIVING = "sglang.srt.disaggregation.decode.DecodeTransferQueue._commit_transfer_to_req"
#: The first column of `_numbers`.
FIRST = 1


def send(_: None, buffers: Any, req: Any, *__: Any, **___: Any) -> None:
    for column, number in enumerate(_numbers(_present()), FIRST):
        buffers.bootstrap_room[req.metadata_buffer_index, column] = number


def receive(theirs: Callable[..., None], queue: Any, waiting: Any) -> None:
    ours, req = _numbers(own := _present()), waiting.req
    row = queue.metadata_buffers.bootstrap_room[waiting.metadata_buffer_index]
    room, version, step, model = row.tolist()[: FIRST + len(ours)]
    theirs(queue, waiting)
    # A warm-up's transfer is a fake, and leaves the row empty.
    if room and (version, step, model) != ours and req.output_ids:
        other = Weights("unknown")
        if version and model == ours[-1]:
            at = step - 1 if step else None
            other = Weights(str(version - 1), at, at, model=own.model)
        req.weight_version_events.append(WeightVersionEvent(other.tag(), len(req.output_ids)))


def _present() -> Weights:
    return weights_of(tag_of(get_serving().weight_version))


def _numbers(weights: Weights) -> tuple[int, int, int]:
    """Zero is for none, as a server without reshard leaves them."""
    if weights.model is None:
        return 0, 0, 0
    step = 0 if weights.step is None else weights.step + 1
    return int(weights.label) + 1, step, zlib.crc32(weights.model.encode())
