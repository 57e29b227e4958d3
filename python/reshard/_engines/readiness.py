"""What one process of an HTTP server knows of its engine and its follower, and the rule for `/health`."""

from __future__ import annotations

import asyncio
import json
import time
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from reshard._errors import Conflict

from .shared import SharedQuestion

if TYPE_CHECKING:
    from reshard.serving import Engine

#: A replica whose follower is silent for this long is unready, since nobody knows how far behind it is.
FOLLOWER_SILENT_S = 30.0
#: So is one whose ranks leave a question unanswered for this long.
ENGINE_SILENT_S = 30.0


def loaded_by_all(reports: Iterable[Sequence[Any] | None]) -> Loaded | None:
    """A replica has a version only if each rank reports all fields of `Loaded`, and the same ones."""
    first, *others = {Loaded(*it) if it and None not in it else None for it in reports}
    return None if others else first


def is_hung(silent_s: float) -> bool:
    return silent_s > ENGINE_SILENT_S


class Loaded(NamedTuple):
    """The version that every rank of an engine has, with the `fingerprint` of its `Update`."""

    model: str
    version: int
    fingerprint: str | None = None


class Note(NamedTuple):
    """A follower's last word, and the host's monotonic time of that."""

    model: str
    pin: str | None
    #: A version that the replica is unready with.
    stale: int | None
    #: Whether the follower was stopped on purpose.
    leaving: bool
    time: float
    name: str | None = None
    #: When the follower started, by its own clock.
    started_us: int = 0

    def is_current(self, now: float) -> bool:
        return not self.leaving and now <= self.time + FOLLOWER_SILENT_S

    def outranks(self, other: Note) -> bool:
        """Of two followers with one aim the later counts, so that a killed one's successor needn't wait."""
        is_alike = (self.model, self.pin) == (other.model, other.pin)
        return is_alike and self.started_us > other.started_us and self.is_current(other.time)


class Readiness:
    """A note counts at once in the process that has taken it, and reaches the others through the engine.

    Attributes:
        seen_at: When the ranks were asked the last question that they have answered.
    """

    def __init__(self, optional: bool) -> None:
        self.note: Note | None = None
        self.seen_at: float | None = None
        self.is_loading = False
        self._optional = optional
        self._loaded: Loaded | None = None
        #: What this process has last loaded, and when.
        self._applied: tuple[Loaded, float] | None = None
        self._unanswered_since: float | None = None
        self._first_awaited_since: float | None = None
        self._looks = SharedQuestion[None]()

    async def look(self, engine: Engine, patience: float) -> None:
        """Ask the engine. If that takes too long it goes on, and the next caller sees what it found."""
        done, _ = await asyncio.wait([self._looks.ask(lambda: self._look(engine))], timeout=patience)
        for it in done:
            it.result()

    async def take(self, engine: Engine, note: Note, judged: bool, patience: float) -> None:
        """Keep a note. If its follower hasn't `judged` the version, the replica stays as ready as it is."""
        if not (judged and self._aim() == (note.model, note.pin)):
            await self.look(engine, patience)
            if (aim := self._aim()) and aim != (note.model, note.pin):
                raise Conflict(f"another follower keeps the engine at model {aim[0]!r}, pin {aim[1]!r}")
        if self.note and self.note.outranks(note):
            raise Conflict("another follower of the same model and pin has taken the engine over")
        if not judged:
            if self.seen_at is None:
                return
            loaded = self.loaded(note.model)
            note = note._replace(stale=loaded.version if loaded and self._why_not_followed() else None)
        self._keep(note)
        await self.look(engine, patience)

    def wait_for_the_first_follower(self) -> None:
        """Refuse a follower that was second before a restart, until the first has had its time to call."""
        since = self._first_awaited_since = self._first_awaited_since or time.monotonic()
        if self.note is None and time.monotonic() < since + FOLLOWER_SILENT_S:
            raise Conflict("another follower kept the engine before it restarted, and may yet call")

    def note_load(self, loaded: Loaded) -> None:
        self._loaded, self._applied = loaded, (loaded, now := time.monotonic())
        if self.note is not None and self.note.stale == loaded.version:
            # That was another cluster's version of this number.
            self.note = self.note._replace(stale=None, time=now)

    def loaded(self, model: str) -> Loaded | None:
        return self._loaded if self._loaded and self._loaded.model == model else None

    def has_a_version(self) -> bool:
        return self._loaded is not None

    def silent_s(self) -> float:
        return 0.0 if self._unanswered_since is None else time.monotonic() - self._unanswered_since

    def why_unready(self) -> str | None:
        if is_hung(self.silent_s()):
            return f"its ranks haven't answered for {ENGINE_SILENT_S:.0f} s"
        return self._why_not_followed()

    def _why_not_followed(self) -> str | None:
        if (note := self.note) is None:
            return None if self._optional else "no follower has called yet"
        if note.leaving and self._loaded and self._loaded.model != note.model:
            # A trainer has taken the engine over.
            return None
        if (loaded := self.loaded(note.model)) is None:
            return f"it has no version of model {note.model!r}"
        if loaded.version == note.stale:
            return f"version {loaded.version} of model {note.model!r} is gone, or may be too far behind"
        # Since the engine was last asked, the follower may have called another process.
        if not (note.leaving or note.is_current(self.seen_at or 0)):
            return f"its follower has been silent for {FOLLOWER_SILENT_S:.0f} s"
        return None

    def _aim(self) -> tuple[str, str | None] | None:
        """The model and the pin of the follower that lives."""
        note = self.note
        return (note.model, note.pin) if note and note.is_current(time.monotonic()) else None

    def _keep(self, note: Note) -> None:
        old = self.note
        if old is None or note.outranks(old) or (note.time > old.time and not old.outranks(note)):
            self.note = note

    async def _look(self, engine: Engine) -> None:
        start = self._unanswered_since = time.monotonic()
        try:
            text, loaded = await asyncio.gather(engine.recall(), engine.loaded())
            if shared := None if text is None else Note(*json.loads(text)):
                self._keep(shared)
            if loaded is None and self._loaded is not None:
                # The question may have met another process's load, which all ranks have been given by now.
                loaded = await engine.loaded()
            self._see(None if loaded is None else Loaded(*loaded), start)
            if self.note != shared:
                self._unanswered_since = time.monotonic()
                await engine.remember(json.dumps(self.note))
        finally:
            self._unanswered_since = None

    def _see(self, loaded: Loaded | None, asked_at: float) -> None:
        self.seen_at = asked_at
        applied, applied_at = self._applied or (None, 0.0)
        # Ranks differ for a moment in each load.
        if asked_at < applied_at or (self.is_loading and loaded is None):
            return
        is_applied = loaded and applied and loaded == applied._replace(fingerprint=None)
        self._loaded = applied if is_applied else loaded
