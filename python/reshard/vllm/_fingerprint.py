"""What tells a version from another of the same number, such as one in another cluster."""

import reshard


def fingerprint_of(info: reshard.Info) -> str:
    return f"run {info.run} at {info.time:.3f}"
