"""What tells a version from another of the same number, such as one in another cluster."""

import reshard
from reshard.serving import fingerprint


def fingerprint_of(info: reshard.Info) -> str:
    return fingerprint(info.run, info.time)


def check_fingerprint(store: reshard.Store, model: str, info: reshard.Info, expected: str | None) -> None:
    if expected not in (None, fingerprint_of(info)):
        raise reshard.Conflict(
            f"version {info.version} of model {model!r} in {store!r} is not the one that the trainer "
            "has published; start the engine with the trainer's cluster in $RESHARD_URL"
        )
