"""The trainer's side."""

from __future__ import annotations

import math
import os
import time
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from reshard import Commit, InvalidArgument, Store, Writer
from reshard._arguments import flag, refuse, text
from reshard._closing import ClosingAfterCommits
from reshard._shard import examine
from reshard._torch.hf.model_files import ModelFiles
from reshard._torch.hf.naming import Names, scanner
from reshard._torch.hf.precision import KeptInF32
from reshard._torch.hf.pretrained import Family
from reshard._torch.hf.stages import Told, tell
from reshard._torch.peft.adapters import Adapters
from reshard._torch.peft.base_model import TrainersBase, trained_keys
from reshard._torch.peft.digests import Digests, Parts, joined
from reshard._torch.quantising import (
    Quantiser,
    Quantize,
    Scheme,
    Totals,
    agree_on_totals,
    for_family,
    scheme_of,
)
from reshard._torch.ranks.exchange import Exchange, sharded_sizes
from reshard._torch.ranks.team import Call, Team
from reshard._torch.ranks.ties import agree_on_aliases
from reshard._torch.streams.yielded import Copies, OfAModel, Survey
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.binding import Binding
from reshard._torch.tensors.dtypes import CASTABLE, BySource
from reshard._torch.tensors.finite import check_first_step
from reshard._torch.tensors.frozen import declarations
from reshard._torch.tensors.offloading import named, refuse_offloaded, with_elements
from reshard._torch.tensors.state import Entry, Scan, Source, resolve_source, scan_of


class _Agreed(NamedTuple):
    """What the ranks settled when they last made a Publisher for a model."""

    launch: str | None
    aliases: dict[str, str]
    #: What the source yields, if it is of that kind.
    survey: Survey | None
    #: What the ranks quantise, if they do.
    totals: Totals | None
    #: That of their `Exchange`.
    series: int
    #: This rank's part of an adapter's base, and what the ranks made of theirs.
    base: tuple[Parts, Digests]
    told: Told


class _Past(NamedTuple):
    """What one rank brings to the choice of a launch."""

    launch: str | None
    has_failed: bool
    relaunch: bool
    drawn: str
    scheme: Scheme | None
    #: If the rank quantises, what the config among its files says.
    family: Family | None
    #: Whether it merges a LoRA that is sharded.
    gathers: bool
    #: Whether it publishes an adapter without its base.
    has_base: bool


_OTHER_QUANTIZE = "the ranks differ in `quantize`; give all the same"

# By process id and model. After a failure a new Publisher keeps the launch, in which ranks are levelled.
_agreed: dict[tuple[int, str], _Agreed] = {}


class Publisher(ClosingAfterCommits):
    """Publishes a module or a dict of tensors. Every rank of `group` makes one, and they open together.

    After any failure, and to change the tensors' names, shapes or cuts, every rank makes a new one. Give
    `publish` a `step` that grows, so that ranks which heard of the failure one step apart meet again.

    `names="checkpoint"` adds `config.json`, `generation_config.json` and any remote code, as they are at each
    publish. A config that grows by over 512 bytes needs a new Publisher. `merge_lora` covers linear,
    embedding and convolution layers, fused experts, DoRA and `modules_to_save`. A wrapper subclass, as in
    float8 training, is published as its values, and a quantised one as the tensors inside it.

    Args:
        store: From `reshard.connect`.
        name: The model's name.
        source: A module, a dict of tensors, or a function that returns one or yields (name, tensor). It is
            looked at here, and on every publish. What `state_dict()` returned is refused.
        group: The ranks that hold the model between them. The default is all ranks, or this process if
            torch.distributed isn't initialised.
        store_as: A dtype to cast the f32, bf16 and f16 tensors to, apart from those that the model keeps in
            f32, such as a router's bias. Or a function that gives a tensor's name a dtype or None.
        names: "checkpoint" publishes the names, shapes and config that the model's `save_pretrained` would.
        merge_lora: Publish a PEFT model as its base model with the LoRA merged in. The model doesn't change.
        quantize: "fp8-block", "fp8-channel", "mxfp8", "mxfp4", "nvfp4", "int4" or a checkpoint's
            `quantization_config`. The matrices of linear layers and experts are then published as such a
            checkpoint has them, with their scales.
        frozen: The modules that the source may lack, by their published names. Readers then keep theirs.
        files: Small files by name, such as a tokenizer's, for `reshard export` to write. Rank 0's count.
        relaunch: Start a new launch even after a failure, to go back to a checkpoint or to admit a restarted
            rank. All ranks must then go on from one step. With no failure, each Publisher starts one.
            It takes the model back from a later trainer, unless the store has called `claim`.
            It also accepts an adapter's base model whose change an earlier Publisher has refused.
        trust_base: Your word that an adapter's base stays as it is now, and is the checkpoint that its config
            names. No publish then reads the base, and the adapter may be merged meanwhile.
        trust_config: Your word that an adapter's config wasn't edited after its layers were made. It is
            needed for kinds whose layers can't be made again without the model, such as FRoD.
        allow_nonfinite: Publish any bits. By default a step fails on every rank, with the code "diverged", if
            it has a NaN or if a finite weight has become infinite.
        timeout: Seconds to wait for the other ranks.
    """

    def __init__(
        self,
        store: Store,
        name: str,
        source: Source,
        *,
        group: dist.ProcessGroup | None = None,
        store_as: torch.dtype | Callable[[str], torch.dtype | None] | BySource | None = None,
        names: Names = "module",
        merge_lora: bool = False,
        quantize: Quantize | None = None,
        frozen: Collection[str] = (),
        files: Mapping[str, bytes | str] | None = None,
        relaunch: bool = False,
        trust_base: bool = False,
        trust_config: bool = False,
        allow_nonfinite: bool = False,
        timeout: float | None = None,
    ) -> None:
        self._source, self._store_as = source, store_as
        self._binding: Binding | None = None
        self._copies: Copies | None = None
        self._quantiser: Quantiser | None = None
        #: The entries of the first step, until that has been searched for what the store can't judge.
        self._unchecked: Mapping[str, Entry] | None = None
        #: The tensors that were trained when the adapter was last checked.
        self._trained: set[str] = set()
        self._base: TrainersBase | None = None
        self._is_vouched = False
        team = Team(dist.group.WORLD if group is None and dist.is_initialized() else group)
        self._rank, self._is_alone = team.rank, team.size == 1

        key = (os.getpid(), text("the model's name", name))
        last = _agreed.get(key)
        old = None if last is None else last.launch
        has_failed, would_continue = store._native.launch_state(name, old or "", team.rank, team.size)
        looks: list[Survey | tuple[Scan, dict[str, Entry]]] = []
        settled: list[tuple[Scan, dict[str, Entry]]] = []

        def prepare(survey: Survey | None = None) -> tuple[_Past, str | None]:
            _check_store_as(store_as)
            self._kept = KeptInF32(store_as)
            trusts_base = flag("trust_base", trust_base)
            self._trusts_config = flag("trust_config", trust_config)
            self._refuses_divergence = not flag("allow_nonfinite", allow_nonfinite)
            self._scheme = None if quantize is None else scheme_of(quantize)
            declared = declarations(frozen)
            self._scanner = scanner(names, publishes=True, merge_lora=merge_lora)
            look = self._first_look(survey)
            looks.append(look)
            if not isinstance(look, Survey) and look[0].adapters:
                self._base = TrainersBase(look[0], starts_anew=relaunch, is_trusted=trusts_base)
            self._files = ModelFiles() if team.rank else ModelFiles(declared, files)
            if not (team.rank or isinstance(look, Survey)):
                self._files.add_own(look[0], self._main_dtype(*look))
            elif not team.rank and isinstance(source, OfAModel):
                self._files.add_own(source.scan({}), None)
            family = None if self._scheme is None else self._files.family()
            gathers = not isinstance(look, Survey) and bool(sharded_sizes(look[0], team))
            past = _Past(
                old,
                has_failed,
                flag("relaunch", relaunch),
                store.launch(),
                self._scheme,
                family,
                gathers,
                self._base is not None,
            )
            return past, look.wholes() if isinstance(look, Survey) else None

        if last is not None and would_continue and not relaunch:
            # Only this rank has had an error, for a skipped publish. The others are in no collective.
            prepare(last.survey)
            launch, self._aliases, survey, totals, series, base, told = last
            self._keep_base(*base)
            self._bind_first(*self._quantise(totals, *self._settle(looks.pop(), told)), team.size)
        else:
            call = team.call(f"Publisher() of model {name!r}", timeout)
            pasts, wholes = zip(*call.agree(prepare), strict=True)
            launch, look = _next_launch(pasts), looks.pop()
            survey = look.shared_with(wholes, team.rank) if isinstance(look, Survey) else None
            config = self._files.config_text()
            told = tell(call, None if isinstance(look, Survey) else look[0], self._kept, config, team.size)
            call.agree(lambda: settled.append(self._settle(survey or look, told)))
            totals, base = None, self._agree_on_base(call) if any(it.has_base for it in pasts) else ({}, {})
            if (scheme := _common_scheme(pasts)) is not None:
                totals = agree_on_totals(call, scheme, *settled[0], pasts[0].family, config)
                call.agree(lambda: settled.append(self._quantise(totals, *settled.pop())))
            is_collective = any(it.gathers for it in pasts) or (totals is not None and totals.is_collective)
            series = 1 + zlib.crc32(pasts[0].drawn.encode()) if is_collective else 0
            scan, entries = settled.pop()
            self._aliases = agree_on_aliases(
                call, {it: self._memory(it, entry) for it, entry in entries.items()}
            )
            call.agree(lambda: self._bind_first(scan, entries, team.size))
        _agreed[key] = _Agreed(launch, self._aliases, survey, totals, series, base, told)
        self._exchange = Exchange(name, team, series)
        binding = self._binding
        assert binding is not None
        seat = (team.rank, team.size, launch, None)
        self._writer: Writer = store._writer(
            name, binding.shards, seat, self._aliases, timeout, "takes over" if relaunch else "continues"
        )
        if self._refuses_divergence:
            self._writer._native.refuse_divergence()
        binding.let_go()

    def publish(
        self,
        *,
        step: int | None = None,
        version: int | None = None,
        meta: Any = None,
        pin: str | None = None,
        move_pin: bool = False,
        timeout: float | None = None,
    ) -> Commit:
        """Copy this rank's tensors and return; they may then change again.

        It makes no collective call, unless `merge_lora` has sharded LoRA tensors to gather, or `quantize` is
        NVFP4 or has blocks that straddle ranks. The arguments are those of `reshard.Writer.publish`.
        """
        try:
            called = time.monotonic()
            binding = self._prepare(step, version, timeout)
            self._writer._called = called
            try:
                return self._writer.publish(
                    step=step, version=version, meta=meta, pin=pin, move_pin=move_pin, timeout=timeout
                )
            finally:
                binding.let_go()
        except BaseException:
            self._exchange.leave()
            raise

    def close(self, timeout: float | None = None) -> None:
        """Wait until its versions are saved, and end the group. It raises a failure that nobody has seen."""
        self._binding = self._copies = self._quantiser = None
        self._writer.close(timeout)

    def _vouch(self) -> None:
        """The ranks have just voted, and relaunch after any failure, so the next step is only a label."""
        self._is_vouched = True
        self._writer._native.vouch()

    def _prepare(self, step: int | None, version: int | None, timeout: float | None) -> Binding:
        """Bring the writer's shards up to date with the source."""
        try:
            if self._binding is None:
                raise InvalidArgument("the publisher is closed")
            is_vouched, self._is_vouched = self._is_vouched, False
            label = "" if is_vouched else f"step={step}, version={version}"
            scan, call = self._exchange.begin(self._follow, label, timeout)
            if self._quantiser is not None:
                self._quantiser.quantise(scan, call)
            self._binding.download(scan)
            if self._unchecked is not None:
                copied = self._copies.trained if self._copies else ()
                if check_first_step(scan, self._binding, self._unchecked, self._dtypes, copied):
                    self._writer._native.note_trained_are_finite()
                self._unchecked = None
            return self._binding
        except BaseException as error:
            self._writer._fail_publish(error, step)
            raise

    def _first_look(self, survey: Survey | None) -> Survey | tuple[Scan, dict[str, Entry]]:
        """A source that yields may make collective calls, so it isn't run if there is a survey of it."""
        found = survey or resolve_source(self._source)
        if isinstance(found, torch.nn.Module | Mapping):
            scan = scan_of(found, self._scanner)
            entries, self._configs = self._entries(scan), Adapters(scan.live).computed_with()
            self._check_adapters(scan)
            if len(scan.adapters) == 1 and not self._trusts_config:
                Adapters(scan.live).check_config(scan.lone_adapter())
            return scan, entries
        # This refuses the options that need a module.
        self._scanner({}, None)
        return survey or Survey.of(found)

    def _settle(
        self, look: Survey | tuple[Scan, dict[str, Entry]], told: Told
    ) -> tuple[Scan, dict[str, Entry]]:
        self._kept.names = told.kept
        self._files.add_stages([] if self._rank else told.stages)
        if not isinstance(look, Survey):
            return (look[0], self._entries(look[0])) if self._kept.names else look
        self._copies = Copies(look)
        scan = self._scan_of(self._copies)
        return scan, self._entries(scan)

    def _agree_on_base(self, call: Call) -> tuple[Parts, Digests]:
        parts = self._base.parts if self._base else {}
        digests = joined(call.distinct(lambda: parts))
        call.agree(lambda: self._name_base(digests))
        return parts, digests

    def _keep_base(self, parts: Parts, digests: Digests) -> None:
        """Go on from an earlier agreement. The next publish notices any change since then."""
        if self._base is not None:
            self._base.parts = parts = self._base.parts if self._is_alone else parts
            self._name_base(joined([parts]) if self._is_alone else digests)

    def _follow_base(self, scan: Scan) -> bool:
        """Tell whether an adapter's base has changed. Only a rank that is alone can name the new one."""
        if self._base is None or not self._base.follow(scan, may_fold=self._is_alone):
            return False
        self._name_base(joined([self._base.parts]))
        return True

    def _name_base(self, digests: Digests) -> None:
        if self._base is not None and not self._rank:
            self._files.name_base(digests, is_trusted=self._base.is_trusted)

    def _scan_of(self, copies: Copies) -> Scan:
        return self._source.scan(copies.state) if isinstance(self._source, OfAModel) else Scan(copies.state)

    def _quantise(
        self, totals: Totals | None, scan: Scan, entries: dict[str, Entry]
    ) -> tuple[Scan, dict[str, Entry]]:
        """Make the quantiser, if there is to be one."""
        if (self._scheme is None) != (totals is None):
            raise InvalidArgument(_OTHER_QUANTIZE)
        if self._scheme is None or totals is None:
            return scan, entries
        scheme = for_family(self._scheme, totals.family)
        self._files.add_quantisation(totals.config(scheme), totals.for_export(scheme))
        self._quantiser = Quantiser(scheme, totals, screens=self._refuses_divergence)
        return self._quantiser.bound(scan, entries, self._dtypes)

    def _bind_first(self, scan: Scan, entries: dict[str, Entry], world_size: int) -> None:
        """It finds the mistakes that would keep this rank from opening its writer, and the others waiting."""
        self._stored = [it for it in entries if it not in self._aliases]
        self._unchecked = {} if self._refuses_divergence else None
        self._binding = self._bind(scan, entries)
        self._had_elements = with_elements(named(scan))
        arrays = examine(self._binding.shards, writable=False)
        arrays.check_declarable(list(self._aliases.items()), world_size)

    def _look(self) -> Scan:
        found = resolve_source(self._source)
        if isinstance(found, torch.nn.Module | Mapping) == (self._copies is not None):
            raise InvalidArgument(
                "the source yields its tensors only at times; make a new Publisher for each"
            )
        if isinstance(found, torch.nn.Module | Mapping):
            self._check_adapters(scan := scan_of(found, self._scanner))
            return scan
        assert self._copies is not None
        _refuse_changes(self._copies.fill(found))
        return self._scan_of(self._copies)

    def _check_adapters(self, scan: Scan) -> None:
        """Refuse a model that its tensors and their config wouldn't give another."""
        adapters = Adapters(scan.live if self._configs else None)
        for key, settings in adapters.computed_with().items():
            if self._configs.get(key, settings) != settings:
                raise InvalidArgument(
                    f"adapter {key!r} has had its config changed since the Publisher read it; make a new one "
                    "on every rank",
                    code="tensors_changed",
                )
        if len(scan.adapters) == 1:
            adapters.check_base(scan.lone_adapter())
            adapters.refuse_disabled("the trainer")
        adapters.check_layers(may_be_merged=scan.adapters if self._base and self._base.is_trusted else ())
        if scan.adapters and scan.live is not None and (trained := trained_keys(scan.live)) != self._trained:
            # This refuses a base weight that is trained, and left out of the adapter's checkpoint.
            scan.entries()
            self._trained = trained

    def _main_dtype(self, scan: Scan, entries: dict[str, Entry]) -> torch.dtype | None:
        """The dtype that most of this rank's floating-point elements are stored in."""
        elements: Counter[torch.dtype] = Counter()
        for name, entry in entries.items():
            for position, cut in entry.locals:
                dtype = self._dtypes[name] or scan.tensors[position].dtype
                elements[dtype] += sum(math.prod(box.size) for box in cut.boxes)
        return next((dtype for dtype, _ in elements.most_common() if dtype in CASTABLE), None)

    def _follow(self) -> Scan:
        """Look at the source, and give the binding and the writer its tensors."""
        scan, old, quantiser = self._look(), self._binding, self._quantiser
        assert old is not None
        if not (fits := old.fits(published := quantiser.extended(scan) if quantiser else scan)):
            refuse_offloaded(named(scan), self._had_elements)
        if scan.adapters != old.adapters:
            raise InvalidArgument(
                f"the active adapters were {list(old.adapters)} when the Publisher read their config, and "
                f"are now {list(scan.adapters)}; activate those again, or make a new one on every rank"
            )
        has_new_files = self._files.follow(scan) | self._follow_base(scan)
        if fits and not has_new_files:
            old.borrow(published)
            return published
        entries = self._entries(scan)
        if quantiser is not None:
            scan, entries = quantiser.bound(scan, entries, self._dtypes)
        binding = self._bind(scan, entries)
        _refuse_changes(binding.differences(old))
        self._writer.rebind(binding.shards)
        self._binding = binding
        return scan

    def _entries(self, scan: Scan) -> dict[str, Entry]:
        """The entries that this rank speaks for, by their stored names. It also works out their dtypes."""
        entries = scan.entries()
        chosen: dict[str, Entry] = {}
        self._dtypes: dict[str, torch.dtype | None] = {}
        self._kept.look_at(scan.keyed_by)
        for key, name in _names.unwrapped(entries, scan.module).items():
            entry = entries[key]
            # An empty shard can't show whether it is tied, so the ranks with elements speak for the tensor.
            if any(local.cut.boxes or 0 in local.cut.shape for local in entry.locals):
                chosen[name] = entry
                self._dtypes[name] = self._stored_dtype(name, scan, entry)
        return chosen

    def _memory(self, name: str, entry: Entry) -> Hashable:
        """Equal for names that can be stored as one tensor."""
        return (entry.memory, self._dtypes[name]) if any(local.cut.boxes for local in entry.locals) else name

    def _bind(self, scan: Scan, entries: dict[str, Entry]) -> Binding:
        _refuse_changes(entries.keys() ^ {*self._stored, *self._aliases})
        _refuse_changes(
            alias
            for alias, name in self._aliases.items()
            if self._memory(alias, entries[alias]) != self._memory(name, entries[name])
        )
        stored = {name: entries[name] for name in self._stored}
        self._unchecked = None if self._unchecked is None else stored
        return Binding(
            scan,
            stored,
            lambda name: {"store_as": self._dtypes[name]},
            self._binding,
            files=self._files.shards,
            publishes=True,
        )

    def _stored_dtype(self, name: str, scan: Scan, entry: Entry) -> torch.dtype | None:
        if isinstance(self._store_as, BySource):
            sources = {scan.fingerprint[at][0]: scan.tensors[at] for at, _ in entry.locals}
            return self._store_as.dtype_of(name, sources)
        if callable(self._store_as):
            return self._store_as(name)
        position = entry.locals[0].position
        is_cast = scan.tensors[position].dtype in CASTABLE and not self._kept.has(name, scan.key(position))
        return self._store_as if is_cast else None


def _check_store_as(store_as: object) -> None:
    if not (store_as is None or store_as in CASTABLE or callable(store_as) or isinstance(store_as, BySource)):
        raise refuse("store_as", "torch.float32, bfloat16 or float16, or a function of a name", store_as)


def _common_scheme(pasts: Sequence[_Past]) -> Scheme | None:
    if any(it.scheme != pasts[0].scheme for it in pasts):
        raise InvalidArgument(_OTHER_QUANTIZE)
    return pasts[0].scheme


def _next_launch(pasts: Sequence[_Past]) -> str | None:
    """Ranks may have heard of a failure a step apart, and only their old launch can level them again."""
    if len(pasts) == 1:
        return None
    if any(it.relaunch for it in pasts) or not any(it.has_failed for it in pasts):
        return pasts[0].drawn
    if len({it.launch for it in pasts}) > 1:
        raise InvalidArgument(
            "the last Publisher failed, and not all of these ranks were in its launch; bring all ranks to "
            "one step, and give `relaunch=True` on each"
        )
    return pasts[0].launch


def _refuse_changes(names: Iterable[str]) -> None:
    """Opening again by itself could put this rank a step away from the others."""
    if (name := min(names, default=None)) is not None:
        raise InvalidArgument(
            f"tensor {name!r} was added, removed, untied, or given another shape, dtype or cut since the "
            "Publisher was made; make a new one on every rank",
            code="tensors_changed",
        )
