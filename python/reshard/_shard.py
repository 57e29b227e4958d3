"""What a caller says about one of its arrays."""

import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from . import _native
from ._arguments import refuse, show
from ._dtypes import name_of
from ._errors import InvalidArgument


@dataclass(frozen=True, slots=True, eq=False)
class Shard:
    """An array, and the box of a tensor that it covers.

    The dtypes are f64, f32, f16, bf16, integers of 8 to 64 bits, bool, c64, f8_e4m3, f8_e5m2, their fnuz
    forms, f8_e8m0 and f4_x2. The last packs two floats in a byte, so its shapes count bytes, and in NumPy it
    is the record `[("float4_e2m1fn_x2", "u1")]`. Casts go between f32, bf16 and f16, and give torch's bits,
    except in a NaN's payload. A reader's arrays may interleave, but not overlap.

    Attributes:
        name: The tensor's name.
        array: A NumPy array or a torch tensor in host memory, with any strides.
        offset: Where the array starts in the tensor. Without it, the array must be the whole tensor.
        shape: The whole tensor's shape. A writer of several ranks must give it, and a reader's is checked.
        size: For a reader whose array splits each axis of the box into one or more: the box's shape.
        cast: For a reader: allow a cast from the stored dtype to the array's.
        store_as: For a writer: the dtype to cast to on publish, such as "bf16" or `torch.bfloat16`.
    """

    name: str
    array: Any = field(repr=False)
    offset: Sequence[int] | None = None
    shape: Sequence[int] | None = None
    size: Sequence[int] | None = field(default=None, kw_only=True)
    cast: bool = field(default=False, kw_only=True)
    store_as: object = field(default=None, kw_only=True)


class Views(list[Shard]):
    """Shards from `reshard.torch`, of which some are views of tensors that it only lends for each call.

    The native module keeps no reference to those, so offloading can free them.
    """

    def __init__(self, shards: Iterable[Shard] = (), workspace: object = None) -> None:
        super().__init__(shards)
        #: The tensors, for the length of a call.
        self.lent: list[Any] = []
        #: For the shards that are such views, the position of their tensor in `lent`.
        self.positions: dict[int, int] = {}
        #: With one, arrays may be on its device.
        self.workspace = workspace


def examine(shards: Iterable[Shard], *, writable: bool) -> _native.Arrays:
    """Hand shards to the native module. This is the only Python work that is done per tensor."""
    # Imported late, so that the command and its nodes start without NumPy's threads.
    from numpy import ndarray

    if not isinstance(shards, Iterable):
        raise refuse("shards", "a list of reshard.Shard", shards)
    entries, views = [], shards if isinstance(shards, Views) else Views()
    for at, shard in enumerate(shards):
        if not isinstance(shard, Shard):
            raise refuse("each shard", "a reshard.Shard", shard)
        try:
            if is_tensor := not isinstance(shard.array, ndarray):
                _check_tensor(shard.array, views.workspace is None)
            store_as = None if shard.store_as is None else name_of(shard.store_as)
            place = views.positions.get(at), is_tensor and not shard.array.is_cpu
            entries.append((shard, name_of(shard.array.dtype), store_as, *place))
        except (ValueError, RuntimeError) as error:  # Ours, or what torch says of a tensor.
            raise InvalidArgument(
                f"tensor {shard.name if isinstance(shard.name, str) else show(shard.name)!r}: {error}"
            ) from None
    return _native.Arrays(entries, writable, views.lent, views.workspace)


def _check_tensor(tensor: Any, needs_host: bool) -> None:
    # Whoever has a tensor has imported torch.
    torch = sys.modules.get("torch")
    if torch is None or not isinstance(tensor, torch.Tensor):
        raise InvalidArgument(
            f"the array must be a NumPy array or a torch tensor, not {type(tensor).__name__}"
        )
    if type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__:
        raise InvalidArgument(
            f"a {type(tensor).__name__} has no memory of its own: use reshard.torch, or pass its local tensor"
        )
    if needs_host and not tensor.is_cpu:
        raise InvalidArgument(
            f"it is on device {tensor.device}, not in host memory: use reshard.torch for an accelerator"
        )
    if tensor.layout is not torch.strided or tensor.is_nested:
        raise InvalidArgument("sparse and nested tensors aren't supported: pass a dense one")
    if tensor.is_neg() or tensor.is_conj():
        raise InvalidArgument(
            "it is lazily negated or conjugated, so its memory is not its values: use reshard.torch, or "
            "pass tensor.resolve_conj().resolve_neg()"
        )
