"""What all handles share."""

from abc import ABC, abstractmethod
from typing import NoReturn, Self

from ._errors import InvalidArgument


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
