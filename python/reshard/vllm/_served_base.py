"""An adapter's base model against the weights that the engine serves.

vLLM fuses, pads and repacks what it loads, so the digests are those of the weights' source: its checkpoint,
or the version of its last update. Each rank reads a share of that once, while the engine serves.
"""

from __future__ import annotations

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

from ._ranks import of_all_ranks, place_in_replica


class _Version(NamedTuple):
    url: str | None
    model: str
    number: int
    fingerprint: str


class ServedBase:
    """`config` is vLLM's for the model."""

    def __init__(self, config: Any, *, is_dummy: bool) -> None:
        self._checkpoint = config.model, config.revision
        self._source: Files | _Version | None = None if is_dummy else files_of(*self._checkpoint)
        #: This rank's digests, or why it has none.
        self._share: Digests | str = "they haven't been read"

    def take(self, url: str | None, model: str, info: reshard.Info) -> None:
        """The engine has loaded this version."""
        self.forget()
        self._source = _Version(url, model, info.version, fingerprint_of(info))

    def forget(self) -> None:
        self._source, self._share = None, "they have changed during this call"

    def must_read_for(self, adapter: AdapterFiles) -> bool:
        return isinstance(self._share, str) and bool(adapter.base_digests) and not is_allowed(_word(adapter))

    def read(self, timeout: float | None) -> None:
        source = self._source
        share = self._read(timeout)
        if source is self._source:
            self._share = share

    def check(self, adapter: AdapterFiles) -> None:
        """All ranks call it, and come to the same verdict."""
        word = _word(adapter)
        found = of_all_ranks(None if is_allowed(word) else self._share)
        if not (shares := [it for it in found if it is not None]):
            return
        if len(shares) < len(found):
            raise reshard.InvalidArgument(f"only some of the engine's hosts have {word} in ${VARIABLE}")
        if not adapter.base_digests:
            problem, detail = "doesn't name its base model", f"it has no {BASE_DIGESTS}"
            advice = 'publish it with a Publisher and names="checkpoint"'
        elif reasons := [it for it in shares if isinstance(it, str)]:
            problem, detail = "can't be compared with the engine's weights", reasons[0]
            advice = "update the engine to a version of the adapter's base first"
        else:
            ours = {name: it for share in shares if not isinstance(share, str) for name, it in share.items()}
            theirs = parsed(adapter.base_digests, f"adapter {adapter.path}")
            if not (names := list(lacking(theirs, ours, by_name=True))):
                return
            problem, detail = "was trained on another base model", f"one {listed(names)}"
            advice = "train it on the engine's base model, or update that first"
        refuse_unless_allowed({word: detail}, f"adapter {adapter.path} {problem}", advice)

    def _read(self, timeout: float | None) -> Digests | str:
        source, (rank, ranks) = self._source, place_in_replica()
        if source is None:
            return "they are neither its checkpoint's nor a version's"
        if not isinstance(source, _Version):
            share = digests_in(source, rank, ranks)
            # A later export may replace the files.
            is_there = source and files_of(*self._checkpoint) == source
            return share if is_there else "its host lacks the safetensors files that it started from"
        gone = f"version {source.number} of model {source.model!r}, which it serves, is gone"
        try:
            with (
                reshard.connect(source.url) as store,
                store.lease(source.model, source.number, timeout=timeout) as held,
            ):
                if fingerprint_of(held.info) != source.fingerprint:
                    return gone
                names = set(sorted(held.info.tensors)[rank::ranks])
                return of_wholes(whole_tensors(held, names.__contains__, BATCH_BYTES, timeout))
        except reshard.NotFound:
            return gone


def _word(adapter: AdapterFiles) -> str:
    """It doesn't depend on an adapter's own tensors, or on how its trainer was sharded."""
    return f"base={hashes_of({'': adapter.base_digests})[''] if adapter.base_digests else 'unknown'}"
