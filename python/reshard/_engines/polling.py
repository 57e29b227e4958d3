"""How often to ask workers whether they are ready."""

import time

#: The pause between two questions is this share of the time waited, within these bounds.
POLL_SHARE, POLL_MIN_S, POLL_MAX_S = 0.05, 0.001, 0.1


def pause_after(start: float) -> float:
    """The seconds until the next question, for a wait that began at this `time.monotonic()`."""
    return min(max(POLL_MIN_S, POLL_SHARE * (time.monotonic() - start)), POLL_MAX_S)
