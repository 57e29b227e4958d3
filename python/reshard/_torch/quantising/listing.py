"""How a config lists its plain layers, so that a loader finds them whatever it calls them.

A loader compares the list with the names of its own modules, and rounds a weight that it doesn't find to FP8.
Engines fuse layers, and put their own words before a checkpoint's names.
"""

from __future__ import annotations

import re
from collections.abc import Collection, Iterator

from .loadable import JOINED
from .scheme import COMPRESSED, Scheme

#: By family, a pattern for a part of its layers' names, and what vLLM or SGLang has in that place.
IN_ENGINES = {
    "falcon_h1": (r"\.self_attn\.", "."),
    "gemma3n_text": (r"^model\.", "model.self_decoder."),
    "granitemoehybrid": (r"\.mamba\.", ".mixer."),
    "opt": (r"^model\.decoder\.(.*)\.out_proj$", r"model.\1.o_proj"),
}
_MIXER = re.compile(r"model\.layers\.(\d+)\.mamba\.(.*)")
_FUSED = {part: whole for whole, parts in JOINED.items() for part in parts}


def other_names(scheme: Scheme, family: str, plain: Collection[str], quantised: Collection[str]) -> set[str]:
    """More entries for the `plain` layers, none of which any loader takes for a `quantised` one."""
    names = {it for it in plain if not it.startswith("re:")}
    for parent, dot, own in [it.rpartition(".") for it in names]:
        names.update([parent + dot + _FUSED[own]] if own in _FUSED else [])
    taken = {run for it in quantised for run in _runs(it)}
    names -= set(quantised)
    marks = set(filter(None, (next((it for it in _marks(name) if it not in taken), None) for name in names)))
    names |= _in_drafts(names, [*plain, *quantised]) - _in_drafts(quantised, [*plain, *quantised])
    names |= {re.sub(*IN_ENGINES[family], it) for it in names if family in IN_ENGINES}
    names |= _mixers_in_vllm(names, [*plain, *quantised]) if family == "falcon_h1" else set()
    if scheme.config["quant_method"] == COMPRESSED:
        return names | {rf"re:(.*\.)?{re.escape(it)}(\..*)?$" for it in marks}
    # transformers also compares an entry with the start and the end of each name, inside a word too.
    ends = "\n".join(["", *quantised, ""])
    marks = {it for it in marks if f"{it}\n" not in ends and f"\n{it}" not in ends}
    return names | marks


def _in_drafts(names: Collection[str], layers: Collection[str]) -> set[str]:
    """SGLang's names for those that are in an MTP layer, which is the block that has an `eh_proj`."""
    blocks = [it.removesuffix("eh_proj") for it in layers if it.endswith(".eh_proj")]
    return {f"model.decoder.{it.removeprefix(at)}" for at in blocks for it in names if it.startswith(at)}


def _mixers_in_vllm(names: Collection[str], layers: Collection[str]) -> set[str]:
    """vLLM numbers Falcon-H1's mixers on from its last block."""
    count = 1 + max((int(found[1]) for it in layers if (found := _MIXER.match(it))), default=0)
    return {f"model.{count + int(found[1])}.mixer.{found[2]}" for it in names if (found := _MIXER.match(it))}


def _marks(layer: str) -> Iterator[str]:
    """What may tell a layer from others under any prefix: a word before its block, or all from there on."""
    words = layer.split(".")
    number = next((at for at, it in enumerate(words) if it.isdigit()), len(words))
    yield from words[:number]
    if 0 < number < len(words):
        yield ".".join(words[number - 1 :])


def _runs(layer: str) -> Iterator[str]:
    words = layer.split(".")
    return (".".join(words[start:stop]) for stop in range(len(words) + 1) for start in range(stop))
