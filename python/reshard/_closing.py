"""What all handles share."""

import contextlib
from abc import ABC, abstractmethod
from typing import NoReturn, Self

from ._errors import Error, InvalidArgument, Timeout


class Closing(ABC):
    """A context manager that closes itself. Closing twice does nothing."""

    @abstractmethod
    def close(self) -> None: ...

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __reduce__(self) -> NoReturn:
        raise InvalidArgument(
            f"a {type(self).__name__} can't be pickled: call reshard.connect() in each process"
        )


class ClosingAfterCommits(Closing):
    """A handle whose `close` waits for commits."""

    @abstractmethod
    def close(self, timeout: float | None = None) -> None: ...

    def __exit__(self, *exception: object) -> None:
        # Whoever has just given up on a wait doesn't want another. The commit goes on in the background.
        if isinstance(exception[1], KeyboardInterrupt | Timeout):
            with contextlib.suppress(Error):
                self._close_at_once()
        else:
            self.close()

    def _close_at_once(self) -> None:
        self.close(timeout=0)
