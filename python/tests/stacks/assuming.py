"""A check of `follow(assume=)` that is the same for every engine."""

from reshard.torch import Publisher

from .models import nudge

PROMPT = [5, 17, 400, 23, 999]


def check_assuming(store, model: str, server, trainer, most_bytes: float) -> None:
    """The trainer has the server's checkpoint. The model is new, so the ranks start with empty buffers."""
    with Publisher(store, model, trainer, names="checkpoint") as publisher:
        publisher.publish(pin="base").wait()
        nudge(trainer, by=0.3)
        publisher.publish().wait()
    assert not server.answers_as(trainer, PROMPT)
    with store.follow(model, server.url, assume="base") as follower:
        follower.wait(2, timeout=240)
        assert follower.status().last_update.received_bytes < most_bytes
    assert server.answers_as(trainer, PROMPT)
