"""What a store's `close` must wait for, or tell of."""

from typing import Protocol

from . import _native
from ._arguments import Deadline
from ._errors import Error, Timeout


class Task(Protocol):
    """Work in the background that needs the store, such as an asynchronous save."""

    def ends_within(self, deadline: Deadline) -> bool: ...

    def is_accounted_for(self) -> bool:
        """Whether it has succeeded, or a caller has been told why not."""

    def finish(self) -> None:
        """Raise its failure, if it has one that no caller has seen."""


class Unfinished:
    """It keeps each commit and task until that is saved, or a caller has been told why not.

    Any thread, and a signal's handler, may use it, so its dicts are only ever copied or changed by one key.
    """

    def __init__(self) -> None:
        self._commits: dict[_native.Commit, None] = {}
        self._tasks: dict[Task, None] = {}

    def note_commit(self, commit: _native.Commit, earlier: _native.Commit | None) -> None:
        """A commit answers for its writer's earlier ones."""
        self._commits[commit] = None
        if earlier is not None:
            self._commits.pop(earlier, None)

    def note_task(self, task: Task) -> None:
        self._tasks[task] = None
        self.forget_finished()

    def forget_finished(self) -> None:
        for commit in self._commits.copy():
            if commit.is_accounted_for():
                self._commits.pop(commit, None)
        for task in self._tasks.copy():
            if task.is_accounted_for():
                self._tasks.pop(task, None)

    def wait_for_tasks(self, deadline: Deadline) -> None:
        if not all(task.ends_within(deadline) for task in self._tasks.copy()):
            raise Timeout("an asynchronous save is still running, so the store stays open: close it again")

    def finish(self, deadline: Deadline) -> None:
        """Wait for every commit, whatever has failed, and raise the first failure."""
        failures: list[Error] = []
        for task in self._tasks.copy():
            try:
                task.finish()
            except Error as error:
                failures.append(error)
        for commit in self._commits.copy():
            try:
                commit.finish_unless_given_up(deadline.left())
            except Error as error:
                failures.append(error)
        self.forget_finished()
        if failures:
            # Another call repeats a timeout, and no other failure.
            first, *others = sorted(failures, key=lambda it: isinstance(it, Timeout))
            for other in others:
                first.add_note(f"Also: {other}")
            raise first
