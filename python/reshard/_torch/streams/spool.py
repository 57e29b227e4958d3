"""Tensors that wait on a local disk, so that all can be read before the first is used."""

from __future__ import annotations

import contextlib
import os
import shutil
import tempfile
import zlib
from collections import deque
from pathlib import Path

import torch

from reshard import Full, InvalidArgument
from reshard._closing import Closing
from reshard._torch.tensors.values import memory_of

#: Where the file goes if the usual folder for temporary files is in memory, or has no room.
SECOND_FOLDER = "/var/tmp"
IN_MEMORY = ("tmpfs", "ramfs")
#: The file leaves as much of its disk free as it takes, up to this share of the disk.
HEADROOM_SHARE = 0.1
_ADVICE = "give another folder as spool=, or spool=False to risk a partial load"


class Spool(Closing):
    """A queue in a file that has no name, and so goes with the process.

    Args:
        nbytes: The size of all the tensors that will be put in.
        folder: Where the file goes. The default is a folder for temporary files that is on a disk.
    """

    def __init__(self, nbytes: int, folder: str | os.PathLike[str] | None) -> None:
        self._nbytes = self._to_come = nbytes
        #: Each tensor's place in the file, and its checksum.
        self._queue: deque[tuple[int, int]] = deque()
        try:
            folders = filter(_is_on_disk, (tempfile.gettempdir(), SECOND_FOLDER))
            if (chosen := folder or next(filter(self._has_room, folders), None)) is None:
                raise self._full(f"neither {tempfile.gettempdir()} nor {SECOND_FOLDER} is a disk with room")
            self._folder, self._file = chosen, tempfile.TemporaryFile(dir=chosen)  # noqa: SIM115
        except OSError as error:
            raise InvalidArgument(f"no file can be made for the weights: {error}; {_ADVICE}") from error

    def put(self, tensor: torch.Tensor) -> None:
        data = memory_of(tensor)
        try:
            # The host's other ranks may be filling the same disk.
            if not self._has_room(self._folder):
                raise self._full(f"{self._folder} has too little room")
            self._file.write(data)
            self._file.flush()
        except OSError as error:
            raise self._full(f"{self._folder} took no more: {error}") from error
        self._queue.append((self._nbytes - self._to_come, zlib.crc32(data)))
        self._to_come -= len(data)

    def take(self, tensor: torch.Tensor) -> bool:
        """Fill `tensor` with the oldest that is left. It returns False if the disk has lost that."""
        (place, checksum), data = self._queue.popleft(), memory_of(tensor)
        try:
            self._file.seek(place)
            return self._file.readinto(data) == len(data) and zlib.crc32(data) == checksum
        except OSError:
            return False

    def close(self) -> None:
        # Closing tries again to write what a full disk has refused.
        with contextlib.suppress(OSError):
            self._file.close()

    def _has_room(self, folder: str | os.PathLike[str]) -> bool:
        disk = shutil.disk_usage(folder)
        return disk.free - self._to_come >= min(self._nbytes, HEADROOM_SHARE * disk.total)

    def _full(self, reason: str) -> Full:
        return Full(f"the weights' {self._nbytes} bytes must wait in a file, but {reason}; {_ADVICE}")


def _is_on_disk(folder: str) -> bool:
    if not os.access(folder, os.W_OK):
        return False
    device = os.stat(folder).st_dev
    number = f"{os.major(device)}:{os.minor(device)}"
    mounts = (line.partition(" - ") for line in Path("/proc/self/mountinfo").read_text().splitlines())
    return not any(mount.split()[2] == number and kind.startswith(IN_MEMORY) for mount, _, kind in mounts)
