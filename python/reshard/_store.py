"""The handle on a cluster."""

import os
import weakref
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from . import _native
from ._arguments import (
    ASK_TIMEOUT,
    TRANSFER_TIMEOUT,
    Deadline,
    Selector,
    assumed,
    flag,
    named,
    natural,
    read_timeout,
    refuse,
    seconds,
    selector,
    text,
)
from ._claims import Claims, Token
from ._closing import ClosingAfterCommits
from ._diff import Diff, describe_diff
from ._errors import InvalidArgument, NotFound
from ._fleet import ReaderStatus
from ._following import Follower, Running, running_of
from ._info import Info, describe
from ._reader import Held, Reader
from ._shard import Shard, examine
from ._tensors import Tensors, destinations
from ._unfinished import Unfinished
from ._writer import Writer

if TYPE_CHECKING:
    from numpy.typing import NDArray


#: Which claim a new launch carries. A store that has called `claim` never takes over.
Succession = Literal["takes over", "continues"] | Token


class _SettingsPair(NamedTuple):
    retain: int
    durability: str


class Settings(_SettingsPair):
    """A model's settings. It unpacks as `(retain, durability)`, and has the others by name only."""

    #: How many stores hold each byte.
    copies: int = 2
    #: Where its pinned versions are archived.
    archive: str | None = None
    #: One in this many saved versions is archived too, or none with 0.
    archive_every: int = 0

    def __repr__(self) -> str:
        fields = {**self._asdict(), **vars(self)}
        return f"Settings({', '.join(f'{name}={value!r}' for name, value in fields.items())})"


class Traffic(NamedTuple):
    """Bytes moved over TCP. What goes through the host's node isn't counted."""

    sent: int
    received: int


def connect(
    url: str | None = None,
    *,
    socket: str | os.PathLike[str] | None = None,
    node: bool = True,
    delta: bool = True,
    timeout: float | None = None,
) -> "Store":
    """Connect to a cluster, and log which.

    Args:
        url: The default is `$RESHARD_URL`, else this user's running `reshard up`.
        socket: The socket of this host's node. The default is `$RESHARD_SOCKET`, else where a node puts it.
        node: False ignores this host's node.
        delta: False never sends or asks for deltas.
        timeout: Seconds to wait for a voter.
    """
    try:
        socket = None if socket is None else os.fsdecode(os.fsencode(socket))
    except (TypeError, ValueError):
        raise refuse("socket", "a path", socket) from None
    node, delta = flag("node", node), flag("delta", delta)
    # The message must not show a URL of the wrong type, since it has a secret.
    if url is not None and not (isinstance(url, str) and url.removeprefix("\ufeff").isascii()):
        raise InvalidArgument("url must be a string like reshard://CREDENTIAL@HOST:PORT")
    native = _native.Store(url, socket, node, delta, seconds(timeout, ASK_TIMEOUT))
    return Store(native, {"socket": socket, "node": node, "delta": delta})


class Store(ClosingAfterCommits):
    """A handle on a cluster, from `connect`.

    A pin's name works wherever a version's number does, and so does a training step, as in "step:60".
    A step that several versions have raises a `Conflict` that lists them. A `timeout` is in seconds: None
    means the default, and `math.inf` no limit.
    """

    def __init__(self, native: _native.Store, options: Mapping[str, Any]) -> None:
        self._native = native
        self._options = options
        self._writers: weakref.WeakKeyDictionary[Writer, None] = weakref.WeakKeyDictionary()
        self._unfinished = Unfinished()
        #: Whether all its launches are one trainer's, and so never take a model back from another.
        self._is_one_trainer = False
        self._claims = Claims()

    def __repr__(self) -> str:
        return f"<reshard.Store {self._native.url}>"

    def launch(self) -> str:
        """Draw a new launch's id. Rank 0 calls this and broadcasts the result, for every rank's `writer`.

        A launch is a fixed set of processes whose steps only grow. Draw one whenever the job starts, a rank
        restarts, or the trainer goes back to a checkpoint. Never keep one in a file or a variable of the
        environment, where a restarted rank would find it.
        """
        return _native.draw_launch()

    def claim(self, model: str, *, timeout: float | None = None) -> None:
        """Take a model for this trainer, before it looks for its checkpoint or loads anything of the model.

        Once this returns, no earlier trainer commits, and their commits have moved their pins. This store's
        writers and saves carry the claim, and are refused once another trainer has taken the model. Call it
        in rank 0, or in all ranks if all of them save. No rank may load before every rank's call has
        returned. Call it again only to start over with a load, or after it has raised.

        Of two calls that overlap, either may count as the later. Readers, imports, reverts and
        `reshard fence` leave the claim as it is, and a forced majority ends every claim.
        """
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        token = self._native.claim(_model(model), deadline.left())
        self._claims.note_claim(model, token, max(self.versions(model, timeout=deadline.left()), default=0))

    def writer(
        self,
        model: str,
        shards: Iterable[Shard],
        *,
        rank: int | None = None,
        world_size: int | None = None,
        launch: str | None = None,
        run: str | None = None,
        aliases: Mapping[str, str] | None = None,
        timeout: float | None = None,
    ) -> Writer:
        """Open one rank of a writer group, and return once all ranks have.

        It first waits for this store's last commit to the model, unless that publish has failed. The writer
        then reads the newest version in the background, and a `publish` that comes sooner waits for that.

        Args:
            model: The model's name.
            shards: This rank's arrays. It may give several boxes of a tensor, or none.
            rank: From 0. Only a group of one rank may leave it out.
            world_size: How many ranks open together. The default is one.
            launch: What `launch()` gave rank 0. One rank needs none.
            run: A label for people, which each version keeps. Rank 0's counts.
            aliases: More names for tensors, as {alias: tensor}. Tied weights are stored once this way.
            timeout: Seconds to wait for the other ranks.
        """
        return self._writer(model, shards, (rank, world_size, launch, run), aliases, timeout)

    def _writer(
        self,
        model: str,
        shards: Iterable[Shard],
        seat: tuple[int | None, int | None, str | None, str | None],
        aliases: Mapping[str, str] | None,
        timeout: float | None,
        succession: Succession | None = None,
    ) -> Writer:
        """For an adapter that draws its own launches. `seat` has the rank, world size, launch and run."""
        place = (*_place(*seat), "continues" if self._is_one_trainer else succession)
        if not isinstance(aliases, Mapping | None):
            raise refuse("aliases", "a mapping from an alias to a tensor's name", aliases)
        pairs = [
            (text("an alias", alias), text("a tensor's name", to)) for alias, to in (aliases or {}).items()
        ]
        arrays = examine(shards, writable=False)
        own = self._claims.own(_model(model))
        native = self._native.writer(model, arrays, place, pairs, seconds(timeout, TRANSFER_TIMEOUT))
        token, has_taken_over = native.claim()
        if has_taken_over:
            self._claims.note_claim(model, token, 0)
        else:
            self._claims.note_group(model, own, token)
        self._unfinished.forget_finished()
        writer = Writer(self, native, arrays)
        self._writers[writer] = None
        return writer

    def reader(
        self,
        model: str,
        shards: Iterable[Shard],
        *,
        mirror: bool = False,
        assume: int | str | None = None,
        name: str | None = None,
        timeout: float | None = None,
    ) -> Reader:
        """Open a reader. The model needn't exist yet: the shards are checked against each version.

        With `mirror`, it keeps a private copy of its boxes, and so gets only deltas even if the arrays are
        freed or overwritten between reads. It also keeps one if it casts, has overlapping boxes, calls
        `Staged.copy`, or finds its arrays overwritten twice within 8 versions. `name` is what `readers` lists
        it as, by default "HOSTNAME:PID".

        `assume` is a version or a pin that the arrays probably hold now. This call compares their hashes with
        the stores', and the first read then pulls only what differs. A wrong guess logs a warning. The first
        read is whole if that version or the deltas since are gone, if the reader casts or has overlapping
        boxes, or if what differs is over half of the view, or over both a sixteenth of it and 64 MiB.
        """
        (arrays, tensors), mirror, assume = destinations(shards), flag("mirror", mirror), assumed(assume)
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        name = self._reader_name(name)
        native = self._native.reader(_model(model), arrays, name, seconds(timeout, ASK_TIMEOUT))
        if mirror:
            native.keep_mirror()
        if assume is not None:
            native.assume(assume, arrays, deadline.left())
        return Reader(self, model, native, arrays, tensors, name)

    def follow(
        self,
        model: str,
        engine: str,
        *,
        pin: str | None = None,
        assume: int | str | None = None,
        name: str | None = None,
        max_behind: int | None = None,
        max_paused: int | None = None,
        running: Running = "recompute",
        timeout: float | None = None,
    ) -> Follower:
        """Keep a replica at the model's newest version, in the background, as `reshard follow` does.

        Args:
            model: The model's name. It needn't exist yet.
            engine: The replica's own address, such as "http://127.0.0.1:8000". It needn't be up yet.
            pin: Follow this pin instead.
            assume: A version or pin that the engine's checkpoint probably equals. It is checked.
            name: What `readers` lists the replica as.
            max_behind: The replica is unready once it has missed more versions than this. The default is 3.
            max_paused: Take turns with this model's and pin's followers, so that only so many pause at once.
            running: Whether running requests "recompute" their KV cache, "keep" it, or "finish" first.
            timeout: The seconds that staging or loading one version may take. The default is 1800.
        """
        if max_paused is not None and not natural("max_paused", max_paused, bits=32):
            raise refuse("max_paused", "at least 1", max_paused)
        arguments = (
            _model(model),
            text("the engine's URL", engine),
            None if pin is None else text("a pin's name", pin),
            None if name is None else text("a reader's name", name),
            None if max_behind is None else natural("max_behind", max_behind, bits=32),
            max_paused,
            None if timeout is None else seconds(timeout, 0),
            assumed(assume),
            running_of(running),
        )
        return Follower(self, model, self._native.follow(arguments))

    def readers(self, model: str, *, timeout: float | None = None) -> list[ReaderStatus]:
        """Return the model's readers by name, each with the version that it has just confirmed.

        The list is advisory: it lacks readers that have been silent for 30 s, or since the leader changed.
        """
        return [
            ReaderStatus(*it) for it in self._native.readers(_model(model), seconds(timeout, ASK_TIMEOUT))
        ]

    def wait_applied(
        self,
        model: str,
        version: int | str,
        *,
        count: int | None = None,
        names: Iterable[str] | None = None,
        match: str | None = None,
        timeout: float | None = None,
    ) -> list[str]:
        """Wait until readers hold exactly this version, and return the names of those that confirmed it.

        Give `count` or `names`. A `Timeout` has the names of those that did confirm, as `confirmed`. A reader
        counts only if it answers during the call.

        Args:
            model: The model's name.
            version: A number, which needn't be committed yet, or the name of a version that is.
            count: How many readers are enough. With `names`, the default is all of those.
            names: The readers to wait for. A name that is given twice stands for two readers.
            match: With `count`, a pattern for their whole names, with a shell's `*`, `?` and `[...]`.
            timeout: Seconds to wait. The default is 600.
        """
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        if isinstance(names, str | bytes) or not isinstance(names, Iterable | None):
            raise refuse("names", "a list of readers' names", names)
        among = (
            None if count is None else natural("count", count),
            None if match is None else text("match", match),
            None if names is None else [text("a reader's name", it) for it in names],
            False,
        )
        number = self._number(model, version, deadline)
        return self._native.wait_applied(_model(model), number, among, deadline.left())

    def hold(
        self,
        model: str,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        timeout: float | None = None,
    ) -> Held:
        """Keep a version from being deleted. It takes the arguments of `Reader.fetch`.

        The hold never expires. If this host is lost, the version stays until `reshard release`.
        """
        which, limit = self._select(model, version, after, changed_from, timeout)
        return self._hold(model, which, "until closed", limit)

    def lease(
        self,
        model: str,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        timeout: float | None = None,
    ) -> Held:
        """Like `hold`, for a caller that can read another version instead.

        Once this host has been silent for 30 s, the lease yields to a publish that needs its room, and it
        goes after an hour. Reads may then raise `NotFound`.
        """
        which, limit = self._select(model, version, after, changed_from, timeout)
        return self._hold(model, which, "lease", limit)

    def _hold(
        self,
        model: str,
        which: Selector,
        tenure: Literal["lease", "until closed"],
        timeout: float | None,
    ) -> Held:
        native, held = self._native.hold(_model(model), which, tenure, read_timeout(timeout, which))
        return Held(self, model, native, describe(held))

    def get(
        self,
        model: str,
        name: str,
        version: int | str | None = None,
        index: object = None,
        *,
        timeout: float | None = None,
    ) -> "NDArray[Any]":
        """Return a tensor, or `tensor[index]`, as a new NumPy array. The default version is the latest."""
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        unread = None
        while True:
            with self.lease(model, version, timeout=deadline.left()) as held:
                try:
                    held._native.give_way()
                    return held.get(name, index=... if index is None else index, timeout=deadline.left())
                except NotFound:
                    # The latest, or the pin, may have moved on from a version that can't be read.
                    if held.version in (version, unread) or name not in held.info.tensors:
                        raise
                    unread = held.version

    def info(self, model: str, version: int | str | None = None, *, timeout: float | None = None) -> Info:
        """Describe a version, by default the latest."""
        return describe(self._native.info(_model(model), selector(version), seconds(timeout, ASK_TIMEOUT)))

    def diff(self, model: str, a: int | str, b: int | str, *, timeout: float | None = None) -> Diff:
        """Count each tensor's elements that differ between two versions, in either order.

        It pulls only the deltas between them where the stores have those, and reads the rest in batches.
        """
        versions, limit = (named("a", a), named("b", b)), seconds(timeout, TRANSFER_TIMEOUT)
        return describe_diff(*self._native.diff(_model(model), versions, limit))

    def latest(self, model: str, *, timeout: float | None = None) -> int | None:
        """Return the highest number that the model has committed, or None before its first commit."""
        return self._native.latest(_model(model), seconds(timeout, ASK_TIMEOUT))

    def versions(self, model: str, *, timeout: float | None = None) -> list[int]:
        """Return the versions that are committed and not deleted, in order."""
        return self._native.versions(_model(model), seconds(timeout, ASK_TIMEOUT))

    def models(self, *, timeout: float | None = None) -> list[str]:
        """Return the names of all models."""
        return self._native.models(seconds(timeout, ASK_TIMEOUT))

    def wait_saved(self, model: str, version: int | str, *, timeout: float | None = None) -> None:
        """Wait until a committed version is saved. It raises `Lost` if the version never will be."""
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        self._native.wait_saved(_model(model), self._number(model, version, deadline), deadline.left())

    def archive(self, model: str, version: int | str | None = None, *, timeout: float | None = None) -> int:
        """Archive a version, or the latest, even if it isn't due. Return its number once that is done."""
        return self._native.archive(_model(model), selector(version), seconds(timeout, TRANSFER_TIMEOUT))

    def wait_archived(
        self, model: str, version: int | str | None = None, *, timeout: float | None = None
    ) -> None:
        """Wait until a version is archived, or all that are due. One that was skipped raises `Conflict`."""
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        number = None if version is None else self._number(model, version, deadline)
        self._native.wait_archived(_model(model), number, deadline.left())

    def pin(
        self, model: str, version: int | str, name: str, *, move: bool = False, timeout: float | None = None
    ) -> None:
        """Name a version once it is saved, and keep it until `unpin`.

        A name that is on another version is a `Conflict`. With `move`, it changes versions in one step.
        After a `Timeout` the pin is still set once the version is saved.
        """
        which = named("version", version)
        name, limit = text("a pin's name", name), seconds(timeout, TRANSFER_TIMEOUT)
        self._native.pin(_model(model), which, name, flag("move", move), limit)

    def revert(self, model: str, version: int | str, *, timeout: float | None = None) -> int:
        """Commit an earlier version's contents under a new number, and return that number.

        It copies no bytes, and writers stay open. Readers that wait with `after=` take it like any other.
        Like any commit, it waits until two stores have confirmed each part, which they read back from their
        disks. After a `Timeout` it may still commit. `Lost` means that it has committed, so that readers may
        have the new number, and that its copies were lost while it waited for a second rack.
        """
        if version is None:
            raise InvalidArgument("give the number or the pin of the version to go back to")
        return self._native.revert(_model(model), selector(version), seconds(timeout, TRANSFER_TIMEOUT))

    def unpin(self, model: str, name: str, *, timeout: float | None = None) -> None:
        """Remove a pin."""
        self._native.unpin(_model(model), text("a pin's name", name), seconds(timeout, ASK_TIMEOUT))

    def remove(self, model: str, version: int | str, *, timeout: float | None = None) -> None:
        """Delete a version. A pinned one is refused, and a held one goes when it is released."""
        deadline = Deadline(timeout, ASK_TIMEOUT)
        self._native.remove(_model(model), self._number(model, version, deadline), deadline.left())

    def remove_model(self, model: str, *, timeout: float | None = None) -> None:
        """Delete all of a model's versions. It is refused while one is pinned."""
        self._native.remove(_model(model), None, seconds(timeout, ASK_TIMEOUT))
        self._claims.note_removal(model)

    def configure(
        self,
        model: str,
        *,
        retain: int | None = None,
        durability: Literal["disk", "memory"] | None = None,
        copies: int | None = None,
        archive: str | Literal[False] | None = None,
        archive_every: int | None = None,
        timeout: float | None = None,
    ) -> Settings:
        """Change the settings that are given, and return all of them.

        `retain` is how many versions are kept, 4 by default, and all from the newest saved one on.
        `durability` says whether commits wait for the disks, and `copies` is 2 or 3.

        With `archive="s3://bucket/prefix"`, the stores upload the model's pinned versions there, and one in
        `archive_every` of the others. `archive=False` ends that. Both need the admin's credential.
        """
        count = None if retain is None else natural("retain", retain, bits=32)
        survives = None if durability is None else text("durability", durability)
        copies = None if copies is None else natural("copies", copies, bits=32)
        url = None if archive is None or archive is False else text("archive", archive)
        every = None if archive_every is None else natural("archive_every", archive_every, bits=32)
        now = self._native.configure(
            _model(model),
            (count, survives, copies),
            (url, every, archive is False),
            seconds(timeout, ASK_TIMEOUT),
        )
        settings = Settings(*now[:2])
        settings.copies, settings.archive, settings.archive_every = now[2:]
        return settings

    def traffic(self) -> Traffic:
        """Return the bytes that this handle has moved over TCP."""
        return Traffic(*self._native.traffic())

    def close(self, timeout: float | None = None) -> None:
        """Close the store's writers, readers and holds. Like `Writer.close`, it waits for saving.

        That includes every commit of writers that are no longer referenced, and every `dcp.async_save`.
        After a `Timeout`, another call waits again.
        """
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        self._unfinished.wait_for_tasks(deadline)
        self._close(deadline)

    def _close_at_once(self) -> None:
        self._close(Deadline(0, 0))

    def _close(self, deadline: Deadline) -> None:
        try:
            # All ranks leave before any is waited for, since one's commit may be waiting for another.
            for reference in self._writers.keyrefs():
                if (writer := reference()) is not None:
                    writer._native.stop("its store was closed")
            self._unfinished.finish(deadline)
        finally:
            self._native.close(deadline.left())

    def _reader_name(self, name: str | None = None) -> str:
        """The name that was given, or else the default."""
        return self._native.reader_name() if name is None else text("a reader's name", name)

    def _listing(
        self,
        model: str,
        name: str | None = None,
        rank: int = 0,
        ranks: int = 1,
        timeout: float | None = None,
        group: int = 0,
        is_followed: bool = False,
    ) -> _native.Listing:
        """List a target that an adapter fills. Ranks that give one name and `group` are one reader."""
        wait = seconds(timeout, ASK_TIMEOUT)
        return self._native.listing(
            _model(model), self._reader_name(name), (rank, ranks, group, is_followed), wait
        )

    def _wait_for_replicas(self, model: str, version: int, count: int, timeout: float | None) -> list[str]:
        """`wait_applied`, where only engines count that a follower drives."""
        among = count, None, None, True
        return self._native.wait_applied(_model(model), version, among, seconds(timeout, TRANSFER_TIMEOUT))

    def _unlisted_reader(self, model: str, shards: Iterable[Shard], timeout: float | None = None) -> Reader:
        """Open a reader for an adapter that has a `_listing`, or that serves no version."""
        arrays = examine(shards, writable=True)
        native = self._native.reader(_model(model), arrays, None, seconds(timeout, ASK_TIMEOUT))
        return Reader(self, model, native, arrays, Tensors(), self._reader_name())

    def _connect_arguments(self) -> dict[str, Any]:
        """What another process gives to `connect` for a store like this one. It has the credential."""
        return {"url": self._native.secret_url(), **self._options}

    def _select(
        self, model: str, version: object, after: object, changed_from: object, timeout: float | None
    ) -> tuple[Selector, float]:
        """What a read's arguments mean, and the seconds that looking up their names leaves it."""
        deadline = Deadline(timeout, ASK_TIMEOUT)
        bounds = [
            self._number(model, it, deadline) if isinstance(it, str) else it for it in (after, changed_from)
        ]
        which = selector(version, *bounds)
        has_asked = isinstance(after, str) or isinstance(changed_from, str)
        return which, read_timeout(deadline.left() if has_asked and timeout is not None else timeout, which)

    def _number(self, model: str, version: int | str, deadline: Deadline) -> int:
        if isinstance(version, str):
            return self.info(model, version, timeout=deadline.left()).version
        return natural("version", version)


def _model(name: str) -> str:
    return text("a model's name", name)


def _place(
    rank: int | None, world_size: int | None, launch: str | None, run: str | None
) -> tuple[int, int, str | None, str | None]:
    """No default may let one rank pass for a whole group."""
    if rank is not None and world_size is None:
        raise InvalidArgument("a writer that gives its rank must give world_size too")
    ranks = 1 if world_size is None else natural("world_size", world_size, bits=32)
    if ranks > 1 and rank is None:
        raise InvalidArgument(f"a writer with world_size={ranks} must give its rank")
    return (
        0 if rank is None else natural("rank", rank, bits=32),
        ranks,
        None if launch is None else text("launch", launch),
        None if run is None else text("run", run),
    )
