"""Modules that can't be filled in place. They get a new state dict through `load_state_dict`."""

from __future__ import annotations

import contextlib
import itertools
from collections import OrderedDict
from collections.abc import Hashable, Iterable
from typing import Any

import torch
from torch.distributed.tensor import DTensor
from torch.nn import Module
from torch.nn.parameter import is_lazy

from reshard import Error, Info, InvalidArgument, TensorInfo
from reshard._torch.hf.keys import Keys, pair
from reshard._torch.peft.adapters import Adapters
from reshard._torch.tensors import fsdp as _fsdp
from reshard._torch.tensors import fsdp1 as _fsdp1
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.modules import may_take_other_keys, state_dict_of
from reshard._torch.tensors.state import PlainScanner, Scan, Scanner, stem
from reshard._torch.tensors.values import assign, identity, is_packed

EXTRA_STATE_KEY = "_extra_state"


class Loader:
    """A state dict of new, unwritten tensors for one load into a module."""

    def __init__(self, module: Module, strict: bool, scanner: Scanner, watched: Iterable[str]) -> None:
        self._module, self._strict, self._scanner = module, strict, scanner
        with _fsdp1.on_every_rank(module):
            shown = state_dict_of(_fsdp.at_rest(module))
        self._metadata = getattr(shown, "_metadata", None)
        shown = _fsdp1.with_ties(module, shown)
        known = {key: it for key, it in shown.items() if not is_lazy(it)}
        # Loading into a tensor that has no memory does nothing, so it is refused as on any other path.
        Scan(known).entries()
        #: What the module holds now, if it has an adapter whose base must be compared, until `load`.
        self.values = known if not isinstance(scanner, PlainScanner) and Adapters(module) else {}
        self._watched = {name: stem(name) for name in watched if stem(name) in known}
        #: The state dict's values for those, or after `load` the ones that it gave.
        self._last = {key: known[key] for key in self._watched.values()}
        # A lazy parameter has a dtype, but no shape yet.
        self._shown = _blanks(
            {key: it if key in known else torch.empty((), dtype=it.dtype) for key, it in shown.items()}
        )
        #: The keys whose shape the version decides.
        self._open_ended = {
            key for key, it in shown.items() if key not in known or _is_extra(key) or it.shape == (0,)
        }
        self._state = self._shown

    def scan(self, info: Info | None) -> tuple[Scan, dict[str, str]]:
        """The tensors to fill for a version, and the stored names of the keys that only hooks may take."""
        self._state = dict(self._shown)
        # Under a checkpoint's names, the version's names and shapes are not the module's.
        offered = {} if info is None or not isinstance(self._scanner, PlainScanner) else self._fit(info)
        return self._scanner(self._state, self._module), offered

    def held(self) -> dict[str, torch.Tensor]:
        """The `watched` tensors, without running the module's code. A part gets its whole tensor."""
        own = self._module.named_parameters, self._module.named_buffers
        found = {_names.state_key(path): it for listed in own for path, it in listed(remove_duplicate=False)}
        return {name: found.get(key, self._last[key]) for name, key in self._watched.items()}

    def load(self, keys: Keys) -> None:
        """Give the module the tensors that were filled. The loader then has new, unwritten ones."""
        self.values = {}
        filled = {stem(key) for key in keys.filled}
        state: Any = OrderedDict(it for it in self._state.items() if it[0] in filled or it[0] in keys.filled)
        state._metadata = self._metadata
        self._last = {key: state.get(key, it) for key, it in self._last.items()}
        given, self._shown = set(state), _blanks(self._shown)
        whole = self._strict and not keys.missing and given >= self._shown.keys()
        result = load_into(self._module, state, strict=whole)
        if given and given <= set(getattr(result, "unexpected_keys", ())):
            raise Error(
                f"the target's load_state_dict took none of the version's tensors, such as {min(given)!r}; "
                "publish them under the names that it takes"
            )

    def _fit(self, info: Info) -> dict[str, str]:
        stored = pair(self._shown, self._module, info.tensors)
        for key, name in stored.items():
            value, tensor = self._shown[key], info.tensors[name]
            if isinstance(value, DTensor):
                continue
            if key in self._open_ended:
                dtype = dtype_of(tensor) if _is_extra(key) else value.dtype
                self._state[key] = torch.empty(tensor.shape, dtype=dtype, device="cpu")
            elif is_packed(value):
                self._state[key] = _plain_for_packed(key, value)
        if self._strict:
            return {}
        taken = set(stored.values())
        offered = self._offer(it for name, it in info.tensors.items() if name not in taken)
        for key, tensor in offered.items():
            self._state[key] = torch.empty(tensor.shape, dtype=dtype_of(tensor), device="cpu")
        return {key: tensor.name for key, tensor in offered.items()}

    def _offer(self, unknown: Iterable[TensorInfo]) -> dict[str, TensorInfo]:
        """A load hook may rename or consume any key below its module. It gets them whole."""
        modules = self._module.named_modules(remove_duplicate=False)
        prefixes = {_names.key_prefix(path) for path, module in modules if may_take_other_keys(module)}
        spellings = [
            (prefix, spelled)
            for prefix in sorted(prefixes, key=len, reverse=True)
            for spelled in (prefix, _names.unwrapped([prefix], self._module)[prefix])
        ]
        offered = {}
        for tensor in unknown:
            keys = (
                ours + tensor.name.removeprefix(it) for ours, it in spellings if tensor.name.startswith(it)
            )
            key = next(keys, None)
            if key is not None and key not in self._shown and stem(key) == key:
                offered[key] = tensor
        return offered


def load_into(module: Module, state: Any, *, strict: bool) -> object:
    own = itertools.chain(module.parameters(), module.buffers())
    # Tensors that were made in inference mode can be written only in it.
    needs_inference = any(not is_lazy(it) and it.is_inference() for it in own)
    try:
        with torch.inference_mode() if needs_inference else contextlib.nullcontext():
            # A replaced `load_state_dict` may take no other arguments.
            return module.load_state_dict(state, **({} if strict else {"strict": False}))
    except Exception as error:
        raise Error(
            f"the target's load_state_dict failed, and may have loaded some tensors; mend the cause and "
            f"fetch again before using the model: {error!r}"
        ) from error


def _is_extra(key: str) -> bool:
    return key.rpartition(".")[2] == EXTRA_STATE_KEY


def _blanks(state: dict[str, Any]) -> dict[str, Any]:
    """New tensors of the same forms, tied as these are. They take no memory until they are written."""
    made: dict[Hashable, torch.Tensor] = {}
    # A tensor that is made in inference mode would be of no use to a module that keeps it.
    with torch.inference_mode(False), torch.no_grad():
        return {key: _blank(tensor, "cpu", made) for key, tensor in state.items()}


def _blank(tensor: Any, device: torch.device | str, made: dict[Hashable, torch.Tensor]) -> torch.Tensor:
    if isinstance(tensor, DTensor):
        return DTensor(_blank(tensor._local_tensor, device, made), tensor._spec, requires_grad=False)
    if is_packed(tensor):
        names, context = tensor.__tensor_flatten__()
        # The wrapper may insist that its parts are on the device that it remembers.
        inner = {name: _blank(part := getattr(tensor, name), part.device, made) for name in names}
        packed: torch.Tensor = tensor.__tensor_unflatten__(inner, context, tensor.shape, tensor.stride())
        return packed
    return made.setdefault(identity(tensor), torch.empty(tensor.shape, dtype=tensor.dtype, device=device))


def _plain_for_packed(key: str, packed: torch.Tensor) -> torch.Tensor:
    """A room for plain values, if the quantised tensor can take them."""
    try:
        assign(key, packed, torch.ones(packed.shape, dtype=packed.dtype, device=packed.device))
    except InvalidArgument as error:
        raise InvalidArgument(
            f"tensor {key!r} is plain in the version, and the target's {type(packed).__name__} can't "
            "quantise it on loading; publish a model that is quantised alike, or fetch into a plain one"
        ) from error
    return torch.empty(packed.shape, dtype=packed.dtype, device="cpu")
