"""One rank's reader, kept in step with its target's tensors and the versions' keys."""

from __future__ import annotations

import copy
import itertools
import logging
import time
from collections.abc import Callable, Iterable

import torch

from reshard import Info, InvalidArgument, LastRead, NotFound, Reader, Shard, Staged, Store, _native
from reshard._arguments import TRANSFER_TIMEOUT, Deadline, Selector
from reshard._dtypes import name_of
from reshard._files import FILE_PREFIX
from reshard._info import file_size
from reshard._torch.device.devices import make_ready, refuse_unmapped
from reshard._torch.hf.keys import Keys, match
from reshard._torch.hf.precision import rounded_in
from reshard._torch.peft.adapters import ACTIVE, ALL_CONFIGS, BASE_CONFIG, LAYERS, ONE_CONFIG, Adapters
from reshard._torch.peft.base_model import WorkersBase
from reshard._torch.peft.digests import BASE_DIGESTS
from reshard._torch.tensors import fsdp as _fsdp
from reshard._torch.tensors.binding import Binding, shards_of
from reshard._torch.tensors.kept import KeptParts
from reshard._torch.tensors.modules import plain_state_dict, refuse_unheard_modules
from reshard._torch.tensors.offloading import named, refuse_offloaded, with_elements
from reshard._torch.tensors.overlap import refuse_mapped_twice
from reshard._torch.tensors.ownership import Ownership
from reshard._torch.tensors.sharing import Left, Private
from reshard._torch.tensors.state import Found, Scan, Scanner, State, resolve

from ._base_settings import BaseSettings
from ._loading import Loader
from ._one_pass import Checked, OnePass


class Look:
    """The tensors that one call fills: the target's own, or a loader's, which depend on the version."""

    def __init__(
        self, found: Found, strict: bool, scanner: Scanner, info: Info | None, watched: Iterable[str] = ()
    ) -> None:
        self.loader: Loader | None = None
        self.module = found if isinstance(found, torch.nn.Module) else None
        self.offered: dict[str, str] = {}
        #: Why the target can't be filled now, if this is only the memory of an earlier look.
        self.asleep: str | None = None
        if not isinstance(found, torch.nn.Module):
            self.scan = scanner(_fsdp.with_shards(found), None)
        elif (own := plain_state_dict(_fsdp.at_rest(found))) is not None and (
            scan := scanner(own, found)
        ).all_direct:
            self.scan = scan
        else:
            # The module's own code for saving may read its tensors.
            refuse_unmapped(itertools.chain(found.parameters(), found.buffers()))
            self.loader = Loader(found, strict, scanner, watched)
            self.fit(info)

    def fit(self, info: Info | None) -> None:
        if self.loader is not None:
            self.scan, self.offered = self.loader.scan(info)

    @property
    def may_fail(self) -> bool:
        """Whether filling the target runs code of its own."""
        return self.loader is not None or not self.scan.all_direct

    def own_tensors(self) -> Iterable[tuple[str, torch.Tensor]]:
        """The target's tensors, and not those that a loader fills in their place."""
        if self.loader is None or self.module is None:
            return named(self.scan)
        return self.module.named_parameters()

    def by_key(self) -> dict[str, torch.Tensor]:
        """What the target holds. A loader knows only the tensors that it has watched."""
        return dict(named(self.scan)) if self.loader is None else self.loader.held()

    def with_values(self, scanner: Scanner) -> Scan:
        """A scan of what the target holds now. A loader's own has blanks."""
        return self.scan if self.loader is None else scanner(self.loader.values, self.module)

    def written(self) -> Iterable[torch.Tensor]:
        """The tensors that filling the target may write."""
        if self.loader is None or self.module is None:
            return self.scan.tensors
        return itertools.chain(self.module.parameters(), self.module.buffers())

    def remembered(self) -> Look:
        """The names and shapes alone, which keep no tensor alive."""
        look = copy.copy(self)
        look.loader = None
        look.scan = Scan({}, self.scan.module)
        look.scan.fingerprint = self.scan.fingerprint
        return look


class Target:
    """It makes no collective call. The reader is opened at once, so that the host knows its demand early."""

    keys: Keys

    def __init__(
        self,
        store: Store,
        model: str,
        state: State,
        cast: Callable[[str], bool],
        strict: bool,
        scanner: Scanner,
        mirror: bool,
    ) -> None:
        self._store, self._model, self._cast, self._strict = store, model, cast, strict
        self._rounded: set[str] = set()
        self._scanner, self._mirror = scanner, mirror
        self.last_read: LastRead | None = None
        #: The seconds that the last staged version has spent in `preload`, and in `check_tensors`.
        self._preload_s = self._check_s = 0.0
        self._state = state
        #: The version that the tensors hold, or None if there is none or they hold only part of one.
        self.version: int | None = None
        self._open: tuple[Reader, Binding] | None = None
        #: The version whose tensors `keys` were matched with.
        self._matched: Info | None = None
        #: The version that is already in the host buffers.
        self._preloaded: Staged | None = None
        #: The version and the ties that `_check_ties` last found equal.
        self._tied: tuple[int, dict[str, str]] | None = None
        self.base, self._base_settings, self._kept = WorkersBase(), BaseSettings(), KeptParts()
        self._left: Left | None = None
        self._private = Private()
        self._listing: _native.Listing | None = None
        self._ownership = Ownership(state)
        found = self._ownership.lasting(resolve(state))
        look = Look(found, strict, scanner, None)
        if look.module is None:
            refuse_unheard_modules(look.scan.given)
        self._first_switches = Adapters(look.scan.live).switches()
        self._bind(look, None)
        self.let_go()

    def trace_to(self, listing: _native.Listing) -> None:
        """Have the stagings of this reader, and of any later one, appear in the model's timeline."""
        self._listing = listing
        self._opened()[0]._native.trace_to(listing)

    def assume(self, version: int | str) -> None:
        """Have the reader start from what the tensors hold, as far as that is this version."""
        try:
            self._match(look := self.look(), self._store.info(self._model, version))
            if look.loader is not None:
                raise InvalidArgument("the target is filled through its own loading code")
            reader, binding = self._opened()
            binding.download(look.scan)
            reader._native.assume(version, reader._arrays, TRANSFER_TIMEOUT)
        except (NotFound, InvalidArgument) as error:
            message = "this reader can't start from the version of model %r that it assumed: %s"
            logging.getLogger("reshard").warning(message, self._model, error)
        finally:
            self.let_go()

    def look(self) -> Look:
        """Notice tensors that were replaced. If their boxes changed too, this closes staged versions."""
        _, binding = self._opened()
        found = resolve(self._state)
        look = Look(found, self._strict, self._scanner, self._matched, self._kept.watched())
        if look.loader is not None or not binding.fits(look.scan):
            refuse_offloaded(look.own_tensors(), self._had_elements)
            if (kept := self._ownership.lasting(found)) is not found:
                look = Look(kept, self._strict, self._scanner, self._matched, self._kept.watched())
            self._bind(look, self._matched)
        else:
            binding.borrow(look.scan)
        return look

    def look_to_stage(self) -> Look:
        """Like `look`. With a mirror, a target whose tensors are offloaded is taken to be as it last was."""
        self._opened()
        try:
            return self.look()
        except InvalidArgument as error:
            if not self._mirror:
                raise
            look = copy.copy(self._remembered)
            look.asleep = str(error)
            return look

    def let_go(self) -> None:
        """Drop all references to the target's memory until the next look."""
        if self._open is not None:
            self._open[1].let_go()

    def stage(
        self, look: Look, which: Selector, deadline: Deadline, lease: bool, preferred: int | None = None
    ) -> Staged:
        """Stage the target's boxes of those tensors that the version has."""
        while True:
            reader = self._opened()[0]
            try:
                staged = reader._stage(which, deadline.left(), lease, preferred)
            except (NotFound, InvalidArgument):
                # The reader may have to be opened in another way for this version's tensors.
                if (info := reader._misfit()) is None or self._is_matched(info):
                    raise
                self._match(look, info)
                continue
            if self._is_matched(staged.info):
                return staged
            if look.loader is None and not self._adapters:
                keys = match(look.scan, self._entries, staged.info, {})
                if keys.read == self.keys.read and keys.ties == self.keys.ties:
                    self.keys, self._matched = keys, staged.info
                    return staged
            with staged:
                self._match(look, staged.info)
                staged._native.set_aside()

    def check_version(self, look: Look, staged: Staged, timeout: float | None) -> None:
        """Refuse a version with which the target wouldn't compute what its trainer does."""
        self._check_ties(look, staged, timeout)
        if self._strict:
            self._kept.check(self._model, staged.info, self.keys.kept)
        version = f"version {staged.version}"
        if self._strict and self._lone_adapter is not None:
            self._adapters.refuse_disabled(f"the target of {version}", self._first_switches)
        for config in self._configs:
            if (file := config.name.removeprefix(FILE_PREFIX)) == ACTIVE:
                self._adapters.compare_switches(_read(staged, config, timeout), self._first_switches, version)
            elif file == BASE_CONFIG:
                self._base_settings.check(_read(staged, config, timeout), look.module, version)
            elif file != BASE_DIGESTS:
                self._adapters.compare(file, _read(staged, config, timeout), self._lone_adapter, version)

    def _look_at_base(self, look: Look, staged: Staged, timeout: float | None) -> None:
        """The base may be loaded after its adapter was staged, so it is compared only before applying."""
        if self._lone_adapter is None or not self._strict:
            self.base.parts = None
            return
        files = (it for it in self._configs if it.name == FILE_PREFIX + BASE_DIGESTS)
        self.base.look(
            look.with_values(self._scanner), next((_read(staged, it, timeout) for it in files), None)
        )

    def _check_ties(self, look: Look, staged: Staged, timeout: float | None) -> None:
        """Refuse a version that gives one tensor of the target two different values."""
        if self._tied == (staged.version, self.keys.ties):
            return
        for names in self.keys.ties.items():
            tied, first = (self.keys.read[name] for name in names)
            for locals_ in zip(tied.locals, first.locals, strict=True):
                rooms = []
                for name, (position, cut) in zip(names, locals_, strict=True):
                    _, _, _, shape, _, dtype, _ = look.scan.fingerprint[position]
                    rooms.append(torch.zeros(shape, dtype=dtype, device="cpu"))
                    staged.copy(shards_of(name, rooms[-1], cut, self._options(name)), timeout)
                if tied.memory != first.memory:
                    rooms[0] = rooms[0].t().clone(memory_format=torch.contiguous_format)
                if not torch.equal(*(room.view(-1).view(torch.uint8) for room in rooms)):
                    raise InvalidArgument(
                        f"tensors {names[1]!r} and {names[0]!r} are tied in the target, but differ in "
                        f"version {staged.version} of model {self._model!r}; untie them in the target, "
                        "as with tie_word_embeddings=False, or tie them in the trainer"
                    )
        self._tied = staged.version, self.keys.ties

    def preload(self, staged: Staged, timeout: float | None) -> None:
        """Do the part of applying that the target's tensors don't notice."""
        self._preload_s = 0.0
        binding, began = self._opened()[1], time.monotonic()
        if binding.workspace is not None:
            staged._preload(timeout)
            self._preload_s = time.monotonic() - began
        elif not binding.borrows:
            self._preloaded = None
            staged.apply(timeout)
            self._preloaded, self._preload_s = staged, time.monotonic() - began

    def _check_preloaded(self, staged: Staged, timeout: float | None) -> None:
        """Fill host buffers that have waited with this version again, unless their sums are right."""
        if self._preloaded is staged and not staged._native.is_in(self._opened()[0]._arrays):
            self._preloaded = None
            staged.apply(timeout)
            self._preloaded = staged

    def check(self, staged: Staged, timeout: float | None) -> Look:
        """Do every check that applying `staged` could fail."""
        reader, _ = self._opened()
        # Copying nothing raises if it is closed.
        staged.copy([])
        look = self.look()
        if self._matched is None or self._matched.layout != staged.info.layout:
            # A version with other tensors has been staged since.
            look.fit(staged.info)
            self._bind(look, staged.info)
        if self._opened()[0] is not reader:
            raise InvalidArgument(
                "the target's names, shapes, dtypes or cuts changed after stage(); stage again"
            )
        self.check_version(look, staged, timeout)
        return look

    def check_tensors(
        self,
        look: Look,
        staged: Staged,
        timeout: float | None,
        has_waited: bool = False,
        is_alone: bool = False,
    ) -> Checked | None:
        """Pull whatever the tensors lack, so that `apply` needs no network. It is None if none is written."""
        began = time.monotonic()
        self._adapters.check_layers()
        if self._lone_adapter is not None:
            self._adapters.check_base(self._lone_adapter)
        binding = self._opened()[1]
        make_ready(look.written() if look.loader else binding.samples(look.scan))
        self._look_at_base(look, staged, timeout)
        binding.reserve(look.scan)
        if has_waited:
            self._check_preloaded(staged, timeout)
        if is_alone and binding.workspace is not None:
            checked: Checked | None = OnePass(self._opened()[0], staged, timeout)
        else:
            checked = None if self._preloaded is staged else staged._check(timeout)
        self._check_s = time.monotonic() - began
        return checked

    def apply(self, look: Look, staged: Staged, checked: Checked | None, has_voted: bool) -> None:
        with self._kept.writing(self._model, staged.info, self.keys.kept, look.by_key):
            self._fill(look, staged, checked, has_voted)

    def _fill(self, look: Look, staged: Staged, checked: Checked | None, has_voted: bool) -> None:
        """A bit may have flipped in the host buffers while the ranks voted."""
        (reader, binding), began = self._opened(), time.monotonic()
        if has_voted:
            self._check_preloaded(staged, TRANSFER_TIMEOUT)
        try:
            if checked is not None:
                self._preloaded = None
                checked.write(TRANSFER_TIMEOUT)
                # Buffers that have no sums have just been copied whole.
                if has_voted and binding.has_buffers and staged._native.is_in(reader._arrays) is False:
                    staged.apply(TRANSFER_TIMEOUT)
            binding.upload(look.scan)
            if look.loader is None:
                # Autograd, and caches of derived weights, go by this count to notice a change.
                torch.autograd.graph.increment_version(look.scan.given)
                _fsdp.notice_writes(look.scan.tensors)
            else:
                look.loader.load(self.keys)
            if look.may_fail:
                self._left = Left.by_code(it for _, it in look.own_tensors())
            else:
                self._left = Left.by_reader(reader, look.scan.tensors)
            self.version = staged.version
        except BaseException:
            if checked is None or checked.wrote:
                self.version = None
            raise
        if (read := reader.last_read) is not None:
            pause_s = self._check_s + time.monotonic() - began
            self.last_read = read._replace(stage_s=read.stage_s + self._preload_s, pause_s=pause_s)
        if look.loader is not None:
            # The module may have kept the filled tensors, and otherwise their memory can go.
            look.fit(self._matched)
            self._bind(look, self._matched)

    def is_overwritten(self) -> bool:
        """Whether the tensors are shared memory that something may have written since. Any thread may ask."""
        if self._private.has_become_shared():
            return True
        while (left := self._left) is not None:
            opened = self._open
            is_overwritten = opened is not None and left.is_overwritten(opened[0])
            # Otherwise another thread's call has written them, or has given the reader other tensors.
            if left is self._left:
                return is_overwritten
        return False

    def close(self) -> None:
        opened, self._open, self._preloaded = self._open, None, None
        if opened:
            opened[0].close()

    def _opened(self) -> tuple[Reader, Binding]:
        if self._open is None:
            raise InvalidArgument("the subscriber is closed")
        return self._open

    def _options(self, name: str) -> dict[str, bool]:
        return {"cast": name in self._rounded or bool(self._cast(name))}

    def _casts(self, scan: Scan, keys: Keys, info: Info | None) -> bool:
        return info is not None and any(
            name_of(scan.tensors[position].dtype) != info.tensors[name].dtype
            for name in keys.read
            if self._options(name)["cast"]
            for position, _ in keys.read[name].locals
        )

    def _is_matched(self, info: Info) -> bool:
        return self._matched is not None and info.layout == self._matched.layout

    def _match(self, look: Look, info: Info) -> None:
        if look.asleep is not None:
            raise InvalidArgument(
                f"version {info.version} doesn't fit the target as it last was, so the target is "
                f"needed to stage it: {look.asleep}"
            )
        look.fit(info)
        self._bind(look, info)

    def _take_over_sums(self) -> None:
        """A reader watches shared memory only through the binding that it has filled."""
        if self._private.has_become_shared():
            self.version = None
        if self._open is not None and self._left is not None and self._left.lent is not None:
            # They are taken first, so that no write falls between the two.
            left = self._left.without_reader(self._open[1])
            if self.is_overwritten():
                self.version = None
            self._left = left

    def _bind(self, look: Look, info: Info | None) -> None:
        self._take_over_sums()
        reader, old = self._open or (None, None)
        entries = look.scan.entries()
        refuse_mapped_twice(look.written())
        keys = match(look.scan, entries, info, look.offered)
        self._rounded = rounded_in(look.scan, keys.read)
        adapters, lone_adapter = Adapters(look.scan.live), look.scan.lone_adapter()
        file = ALL_CONFIGS if lone_adapter is None else ONE_CONFIG
        files = (file, LAYERS, ACTIVE, BASE_CONFIG, BASE_DIGESTS) if self._strict else (file, LAYERS)
        # The config is staged with the tensors, so it takes no further round trip.
        rooms = [_room_for(it, info) for it in files] if adapters and info is not None else []
        configs = [it for it in rooms if it is not None]
        # Where the host must keep a copy anyway, pinned buffers are the fastest.
        may_stay = look.loader is None and not self._mirror and not self._casts(look.scan, keys, info)
        binding = Binding(look.scan, keys.read, self._options, old, keys.ties, configs, may_stay=may_stay)
        binding.refuse_overlap(look.scan)
        if reader is not None and old is not None and not binding.differences(old):
            reader.rebind(binding.shards)
        else:
            reader = self._store._unlisted_reader(self._model, binding.shards)
            if self._listing is not None:
                reader._native.trace_to(self._listing)
            self.close()
        # The binding's own buffers are pinned, which the kernel lists as shared.
        reader._native.set_arrays_private(not binding.borrows)
        # A loader's tensors are new for every version, so they are never the base of patches. The binding's
        # own buffers are as good as a mirror.
        if look.loader is not None or (self._mirror and binding.borrows):
            reader._native.keep_mirror()
        self._open, self._preloaded = (reader, binding), None
        self._adapters, self._lone_adapter, self._configs = adapters, lone_adapter, configs
        self._had_elements = with_elements(look.own_tensors())
        self._private = Private(it for _, it in look.own_tensors())
        self._entries, self.keys, self._matched, self._remembered = entries, keys, info, look.remembered()


def _read(staged: Staged, file: Shard, timeout: float | None) -> bytes:
    staged.copy([room := Shard(file.name, file.array.clone())], timeout)
    return bytes(room.array.numpy())


def _room_for(file: str, info: Info) -> Shard | None:
    size = file_size(info, file)
    return Shard(FILE_PREFIX + file, torch.zeros(size, dtype=torch.uint8, device="cpu")) if size else None
