"""When a rank learns again, after its loader has decided otherwise for a version than on the tape."""


class Backoff:
    """A value that differs in each version would cost a new map each time.

    So each map that serves no update doubles the number of loads that must pass before the next is learned.
    """

    def __init__(self) -> None:
        self._loads_left = self._next_wait = 0

    def note_patch(self) -> None:
        self._next_wait = 0

    def note_divergence(self) -> None:
        self._loads_left, self._next_wait = self._next_wait, 2 * self._next_wait + 1

    def count_load(self) -> bool:
        """Return whether this load may teach a map."""
        is_due, self._loads_left = not self._loads_left, max(self._loads_left - 1, 0)
        return is_due
