"""Reading versions."""

import functools
import math
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, NamedTuple

from . import _native
from ._arguments import TRANSFER_TIMEOUT, Deadline, Selector, flag, read_timeout, seconds, selector, text
from ._closing import Closing
from ._dtypes import numpy_dtype
from ._errors import Full, InvalidArgument, NotFound, Timeout
from ._files import FILE_PREFIX
from ._index import select
from ._info import Info, _Tensors, describe
from ._shard import Shard
from ._tensors import Tensors, destinations

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from ._store import Store


class LastRead(NamedTuple):
    """What one version has cost a reader.

    Attributes:
        version: Its number.
        received_bytes: The patches and pieces that came for this reader's view, through its node or not.
        stage_s: The seconds that staging took once the version was there.
        pause_s: The seconds that checking and writing the arrays took, with pulling what they lacked.
        reason: Why any of it came whole, or None.
    """

    version: int
    received_bytes: int
    stage_s: float
    pause_s: float
    reason: str | None


class Reader(Closing):
    """One worker's view of a model. It keeps working when the writers' layout changes.

    Attributes:
        name: What `Store.readers` lists it as.
    """

    def __init__(
        self,
        store: "Store",
        model: str,
        native: _native.Reader,
        arrays: _native.Arrays,
        tensors: Tensors,
        name: str,
    ) -> None:
        self.name = name
        self._store = store  # Dropping the store would close this reader.
        self._select = functools.partial(store._select, model)
        self._native = native
        self._arrays, self._tensors = arrays, tensors

    @property
    def version(self) -> int | None:
        """The version that the arrays hold, also after Ctrl-C.

        It is None until they have been filled, after `rebind`, and after a read that failed in mid-write.
        Arrays that map a file or shared memory are summed, and it is None if something else has written them.
        It is None too for tensors that have been moved to shared memory since.
        """
        return None if self._tensors.have_become_shared() else self._native.version(self._arrays)

    @property
    def last_read(self) -> LastRead | None:
        """What the version that was last applied or copied has cost. It is None before the first."""
        found = self._native.last_read()
        return None if found is None else LastRead(*found)

    def fetch(
        self,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        timeout: float | None = None,
    ) -> int:
        """Fill the arrays with one version, and return its number. If it fails, they are as they were.

        `version` is a number, a pin or "step:N", and by default the latest. With `after`, it is one above
        that number, and the call waits for one, by default for ever. With a pin and `changed_from`, it waits
        in the same way until the pin names another version than that. Unless it names a number, a call leaves
        a version that can't be read for the one that has taken its place.

        A call that times out or is cancelled leaves its work running, and the next one with the same
        arguments continues it. With `after`, that call returns the finished work even if a newer version has
        come since, unless this store has been told of it. With a number it returns the finished work too.
        Both drop a version that has been removed. Any other call asks the catalog again, so its timeout
        must allow for the answer. Work that no call continues is dropped after 30 s, or later for a caller
        that polls less often. `timeout` bounds waiting, and not checking and writing the arrays.

        A failure leaves the arrays half written only in the rare cases that docs/guarantees.md lists, and
        `Reader.version` is then None.
        """
        which, limit = self._select(version, after, changed_from, timeout)
        deadline = Deadline(limit, 0)
        while True:
            with self._stage(which, limit, lease=True) as staged:
                try:
                    staged._native.give_way(True)
                    return staged.apply(None if timeout is None else deadline.left())
                except NotFound as error:
                    if not staged._native.moves_on(str(error), error.code):
                        raise
                except BaseException as error:
                    if not isinstance(error, Exception) and self.version != staged.version:
                        staged._native.set_aside()
                    raise
            limit = deadline.left()

    def load(self, version: int | str | None = None, *, timeout: float | None = None) -> int:
        """Take a first version straight into the arrays, with no buffer or spill file. Return its number.

        If it fails, they may have part of the version, and the next call begins anew. It reads from the
        stores and not through the host's node. A reader that has had a version, has assumed one, or keeps a
        mirror does what `fetch` does. So does one that casts or has overlapping boxes in shared memory.

        It needs about 200 MB, whatever the model's size. Hosts don't pass its bytes on to each other, so many
        replicas that start together are faster with `fetch`.
        """
        if not self._native.is_cold():
            return self.fetch(version, timeout=timeout)
        which = selector(version, None, None)
        try:
            return self._native.load(which, self._arrays, read_timeout(timeout, which))
        finally:
            self._tensors.note_write()

    def stage(
        self,
        version: int | str | None = None,
        *,
        after: int | str | None = None,
        changed_from: int | str | None = None,
        wait: bool = True,
        lease: bool = False,
        timeout: float | None = None,
    ) -> "Staged":
        """Bring a version to this host and verify it, without touching the arrays.

        It takes the arguments of `fetch`. With `wait=False` it returns at once and stages in the background.

        The version stays held until it is closed, as by `Store.hold`. A caller that can stage again gives
        `lease=True`, so that it yields after 30 s to a publish that needs its room. Without `lease`, a call
        that finds its version ready waits for the hold up to 1 s past `timeout`, or 8 s after failures.
        """
        which, limit = self._select(version, after, changed_from, timeout)
        lease = flag("lease", lease)
        return (
            self._stage(which, limit, lease)
            if wait
            else Staged(self, self._native.stage(which, limit, lease))
        )

    def rebind(self, shards: Iterable[Shard]) -> None:
        """Use other arrays with the same boxes from now on, also for versions that are already staged."""
        self._native.check_open()
        arrays, tensors = destinations(shards)
        arrays.check_like(self._arrays)
        self._arrays.hand_over(arrays)
        self._arrays, self._tensors = arrays, tensors
        self._native.note_rebound(arrays)

    def close(self) -> None:
        """Release the reader's staged versions, and end its waits in other threads."""
        self._native.close()

    def _stage(self, which: Selector, timeout: float, lease: bool, preferred: int | None = None) -> "Staged":
        """Stage and wait. A rank that catches up with another gives that one's version as `preferred`."""
        staged = Staged(self, self._native.stage(which, timeout, lease, preferred))
        try:
            staged.wait()
        except BaseException:
            # The call may have been cancelled just as it got the version.
            staged._native.set_aside()
            staged.close()
            raise
        return staged

    def _set_live(self) -> None:
        """Say, before the first read, that the arrays are weights which an engine computes with.

        The reader then never makes a mirror, and `Staged._write` sums what it patches once more.
        """
        self._native.set_live()

    def _misfit(self) -> Info | None:
        """The version whose tensors the shards didn't fit, if that is how the last staging failed."""
        found = self._native.misfit()
        return None if found is None else describe(found)


class Staged(Closing):
    """A version that is on this host, or on its way there. It is held until this is closed."""

    def __init__(self, reader: Reader, native: _native.Staged) -> None:
        self._reader = reader
        self._native = native
        self._info: Info | None = None

    def ready(self) -> bool:
        """Tell whether staging has ended, so that `apply` would go ahead or raise."""
        return self._native.ready()

    def wait(self, timeout: float | None = None) -> int:
        """Wait until the version is staged, and return its number. The default timeout is that of `stage`."""
        return self._wait(timeout).version

    def apply(self, timeout: float | None = None) -> int:
        """Bring the reader's arrays to this version, and return its number. It waits like `wait` first.

        If the arrays aren't as the reader left them, it pulls what they lack, within `timeout` or else
        600 seconds. If it fails, they are as they were, with the exceptions of `Reader.fetch`.
        """
        left = self._wait_and_leave(timeout)
        arrays, tensors = self._reader._arrays, self._reader._tensors
        before = arrays.version
        try:
            self._native.copy(arrays, None, left)
        except BaseException:
            if before is None or arrays.version != before:
                tensors.note_write()
            raise
        tensors.note_write()
        return self.version

    def copy(self, shards: Iterable[Shard], timeout: float | None = None) -> None:
        """Copy any part of the reader's boxes into other arrays. It waits like `wait` first."""
        arrays, tensors = destinations(shards)
        left = self._wait_and_leave(timeout)
        try:
            self._native.copy(self._reader._arrays, arrays, left)
        finally:
            tensors.note_write()

    @property
    def info(self) -> Info:
        """The version's description. It waits like `wait`."""
        return self._wait(None)

    @property
    def version(self) -> int:
        """The version's number. It waits like `wait`."""
        return self.info.version

    @property
    def meta(self) -> Any:
        """What the writers gave to `publish`, or None. It waits like `wait`."""
        return self.info.meta

    def close(self) -> None:
        """Release the version. Unfinished work is kept for a while, for a call that tries again."""
        self._native.unload(self._reader._arrays)
        self._native.close()

    def _leave_vote(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        """Like `__exit__`. Ranks that poll would never all have a version at once if the first let it go."""
        if isinstance(error, Timeout) or not isinstance(error, Exception | None):
            self._native.set_aside()
        self.close()

    def _check(self, timeout: float | None) -> _native.Checked:
        """The first step of `apply`, which does all that needs the network and leaves the arrays alone."""
        left = self._wait_and_leave(timeout)
        return self._native.check(self._reader._arrays, left)

    def _write(self, checked: _native.Checked) -> None:
        """The second step of `apply`, with no network.

        If it raises, the arrays hold what `Reader.version` says, which is None after a wrong sum.
        """
        checked.write(TRANSFER_TIMEOUT, may_pull=False)

    def _preload(self, timeout: float | None) -> None:
        """Bring the patches to the arrays' device, and touch none of their elements."""
        self._native.preload(self._reader._arrays, self._wait_and_leave(timeout))

    def _wait_and_leave(self, timeout: float | None) -> float:
        """Wait until the version is staged, and return the seconds that are left for pulling more."""
        deadline = Deadline(timeout, math.inf)
        self.wait(timeout)
        return TRANSFER_TIMEOUT if timeout is None else deadline.left()

    def _wait(self, timeout: float | None) -> Info:
        limit = seconds(timeout, math.inf)
        if self._info is None:
            self._info = describe(self._native.wait(limit))
        return self._info


class Held(Closing):
    """A version that won't be deleted until this is closed.

    Attributes:
        info: The version's description.
        version: Its number.
        meta: What the writers gave to `publish`, or None.
    """

    def __init__(self, store: "Store", model: str, native: _native.Held, info: Info) -> None:
        self._store = store  # Dropping the store would release this hold.
        self._model = model
        self._native = native
        self.info = info
        self.version = info.version
        self.meta = info.meta

    def read(self, shards: Iterable[Shard], *, timeout: float | None = None) -> None:
        """Fill arrays once, straight from the stores. If it fails, they are as they were."""
        arrays, tensors = destinations(shards)
        self._native.read(arrays, seconds(timeout, TRANSFER_TIMEOUT))
        tensors.note_write()

    def get(self, name: str, *, index: object = ..., timeout: float | None = None) -> "NDArray[Any]":
        """Return a tensor, or `tensor[index]`, as a new NumPy array."""
        import numpy as np

        tensor = self.info.tensors.get(text("a tensor's name", name))
        if tensor is None:
            raise NotFound(f"version {self.version} of model {self._model!r} has no tensor {name!r}")
        offset, size, rest = select(index, tensor.shape)
        try:
            box = np.empty(size, numpy_dtype(tensor.dtype))
        except MemoryError as error:
            raise Full(f"tensor {name!r} doesn't fit in this process's memory: {error}") from None
        self.read([Shard(name, box, offset)], timeout=timeout)
        try:
            # Only an index with steps makes this a copy.
            return np.asarray(box[rest], order="C")
        except IndexError as error:
            raise InvalidArgument(f"NumPy can't take this index: {error}") from None

    def files(self, *, timeout: float | None = None) -> dict[str, bytes]:
        """Return the small files that came with the version, such as `config.json`, by name."""
        import numpy as np

        assert isinstance(self.info.tensors, _Tensors)
        shards = [
            Shard(name, np.empty(size, np.uint8)) for name, size in self.info.tensors.file_sizes.items()
        ]
        self.read(shards, timeout=timeout)
        return {shard.name.removeprefix(FILE_PREFIX): shard.array.tobytes() for shard in shards}

    def close(self) -> None:
        """Release the hold."""
        self._native.close()
