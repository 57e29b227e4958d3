"""An adapter's base model against the weights that the engine serves.

vLLM fuses, pads and repacks what it loads, so the digests are those of the weights' source: its checkpoint,
or the version of its last update. A frozen part keeps its earlier source. Each rank reads a share of those
once, while the engine serves.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import Any, NamedTuple

import reshard
from reshard._engines.allowances import VARIABLE, is_allowed, refuse_unless_allowed
from reshard._engines.fingerprint import fingerprint_of
from reshard._torch.hf.pretrained import hashes_of
from reshard._torch.peft.adapter_files import AdapterFiles
from reshard._torch.peft.base_model import listed
from reshard._torch.peft.digests import BASE_DIGESTS, Digests, lacking, of_wholes, parsed
from reshard._torch.peft.saved_base import Files, digests_in, files_of
from reshard._torch.streams.weights import BATCH_BYTES, whole_tensors
from reshard._torch.tensors.frozen import declared, is_within

from ._ranks import of_all_ranks, on_all_ranks, place_in_replica

UNREAD = "they have changed during this call"
#: In an allowance, these stand for a base that has no digests, and for every base.
UNKNOWN, ANY = "unknown", "any"


class _Checkpoint(NamedTuple):
    name: str
    revision: str | None
    files: Files

    def read(self, is_served: Callable[[str], bool], _: float | None) -> Digests | str:
        share = digests_in(self.files, *place_in_replica())
        # A later export may replace the files.
        if not self.files or files_of(self.name, self.revision) != self.files:
            return "its host lacks the safetensors files that it has loaded"
        return {name: it for name, it in share.items() if is_served(name)}


class _Version(NamedTuple):
    url: str | None
    model: str
    info: reshard.Info

    def read(self, is_served: Callable[[str], bool], timeout: float | None) -> Digests | str:
        (rank, ranks), number = place_in_replica(), self.info.version
        with (
            contextlib.suppress(reshard.NotFound),
            reshard.connect(self.url) as store,
            store.lease(self.model, number, timeout=timeout) as held,
        ):
            if fingerprint_of(held.info) == fingerprint_of(self.info):
                names = set(sorted(filter(is_served, held.info.tensors))[rank::ranks])
                return of_wholes(whole_tensors(held, names.__contains__, BATCH_BYTES, timeout))
        return f"version {number} of model {self.model!r}, which it serves, is gone"


class _Source(NamedTuple):
    loaded: _Checkpoint | _Version
    #: The parts that each later version has left out as frozen.
    left_out: frozenset[tuple[str, ...]] = frozenset()

    def is_served(self, name: str) -> bool:
        return all(is_within(name, it) for it in self.left_out)

    def is_replaced(self) -> bool:
        return isinstance(self.loaded, _Version) and not any(map(self.is_served, self.loaded.info.tensors))


class ServedBase:
    """`config` is vLLM's whole one."""

    def __init__(self, config: Any) -> None:
        self._config = config
        self._sources: list[_Source] = []
        #: Whether the sources have all of the weights. If not, they still have any frozen part that is left.
        self._is_known = False
        #: This rank's digests, or why it has none.
        self._share: Digests | str = UNREAD
        #: How often the weights have changed.
        self.changes = 0
        self.take_from_vllm(is_checkpoint=True)

    def take_from_vllm(self, *, is_checkpoint: bool) -> None:
        """vLLM itself has loaded the checkpoint that its config now names, or else a caller's tensors."""
        self._change([], is_known=is_checkpoint and self._config.load_config.load_format != "dummy")
        if self._is_known:
            checkpoint = self._config.model_config.model, self._config.model_config.revision
            self._sources.append(_Source(_Checkpoint(*checkpoint, files_of(*checkpoint))))

    def take(self, url: str | None, model: str, info: reshard.Info) -> None:
        """The engine has loaded this version."""
        frozen = tuple(declared(info))
        older = (_Source(it.loaded, it.left_out | {frozen}) for it in self._sources if frozen)
        kept = [it for it in older if not it.is_replaced()]
        self._change([*kept, _Source(_Version(url, model, info))], is_known=True)

    def forget(self) -> None:
        self._change(self._sources, is_known=False)

    def must_read_for(self, adapter: AdapterFiles) -> bool:
        return isinstance(self._share, str) and not fits_any(adapter)

    def read(self, timeout: float | None) -> None:
        changes = self.changes
        share = self._read(self._sources, timeout)
        if changes == self.changes:
            self._share = share

    def check(self, adapter: AdapterFiles) -> None:
        """All ranks call it, and come to the same verdict."""
        found = of_all_ranks(None if fits_any(adapter) else self._share)
        if not (shares := [it for it in found if it is not None]):
            return
        if len(shares) < len(found):
            raise reshard.InvalidArgument(
                f"only some of the engine's hosts have {_word(adapter, ANY)} in ${VARIABLE}"
            )
        reasons = [it for it in shares if isinstance(it, str)]
        ours = {name: it for share in shares if not isinstance(share, str) for name, it in share.items()}
        if not adapter.base_digests:
            problem, detail = "doesn't name its base model", f"it has no {BASE_DIGESTS}"
            advice = 'publish it with a Publisher and names="checkpoint"'
        elif reasons:
            problem, detail = "can't be compared with the engine's weights", reasons[0]
            advice = "update the engine to a version of the adapter's base first"
        else:
            theirs = parsed(adapter.base_digests, f"adapter {adapter.path}")
            if not (names := list(lacking(theirs, ours, by_name=True))):
                return
            problem, detail = "was trained on another base model", f"one {listed(names)}"
            advice = "train it on the engine's base model, or update that first"
        sums = sorted((name, it.shape, it.dtype, it.sums[it.dtype]) for name, it in ours.items())
        word = _word(adapter, UNKNOWN if reasons else _hash(repr(sums)))
        with on_all_ranks():
            refuse_unless_allowed({word: detail}, f"adapter {adapter.path} {problem}", advice)

    def _change(self, sources: list[_Source], *, is_known: bool) -> None:
        self._sources, self._is_known, self._share = sources, is_known, UNREAD
        self.changes += 1

    def _read(self, sources: list[_Source], timeout: float | None) -> Digests | str:
        if not self._is_known:
            return "they are neither its checkpoint's nor a version's"
        share: Digests = {}
        for source in sources:
            if isinstance(found := source.loaded.read(source.is_served, timeout), str):
                return found
            share |= found
        return share


def fits_any(adapter: AdapterFiles) -> bool:
    """Whether the operator lets it serve on whatever the engine loads."""
    return is_allowed(_word(adapter, ANY))


def _word(adapter: AdapterFiles, served: str) -> str:
    """It names two bases, and doesn't depend on an adapter's own tensors, or on any sharding."""
    return f"base={_hash(adapter.base_digests) if adapter.base_digests else UNKNOWN}:{served}"


def _hash(contents: bytes | str) -> str:
    return hashes_of({"": contents})[""]
