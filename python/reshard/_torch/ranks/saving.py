"""The asynchronous saves that are using a process group.

`dcp.async_save` makes its collective calls and its votes on a thread of its own. Any other thread's would
meet a different one of them on each rank. Every rank has called the same saves by the same call, so waiting
for those puts the calls in one order everywhere.

The saves are found by their threads, since those of another writer run none of our code, and may be older
than this module's import. A save in process mode has a group of its own.
"""

from __future__ import annotations

import sys
import threading
import traceback

import torch.distributed as dist

from .meeting import wait_for

_THREAD_NAME = "AsyncCheckpointExecutor"
_SAVE = ("torch.distributed.checkpoint._async_thread_executor", "save_wrapper")
#: These run the callbacks of the save's future, which may take any time.
_ENDINGS = {("concurrent.futures._base", name) for name in ("set_result", "set_exception")}


class EarlierSaves:
    """Those that are running when it is made. A saving thread has none: its save has had its turn."""

    def __init__(self, group: dist.ProcessGroup) -> None:
        self._group = group
        saving = [it for it in threading.enumerate() if it.name.startswith(_THREAD_NAME)]
        self.threads = [] if threading.current_thread() in saving else list(filter(self._may_use, saving))

    def is_completed(self) -> bool:
        return not any(map(self._may_use, self.threads))

    def wait(self, timeout: float | None) -> None:
        """Return when they have ended on this rank, whether they succeeded or not."""
        lapse = "is still making an asynchronous save on it, which can be given a process_group of its own"
        wait_for(self, timeout, lapse)

    def _may_use(self, thread: threading.Thread) -> bool:
        """A thread that is just beginning or ending doesn't tell, so it counts for that moment."""
        if not thread.is_alive() or (top := sys._current_frames().get(thread.ident or 0)) is None:
            return False
        for frame, _ in reversed(list(traceback.walk_stack(top))):
            function = (frame.f_globals.get("__name__"), frame.f_code.co_name)
            if function in _ENDINGS:
                return False
            if function == _SAVE:
                given = frame.f_locals
                group = given.get("process_group") or dist.group.WORLD
                return group is self._group and not given.get("no_dist")
        return True
