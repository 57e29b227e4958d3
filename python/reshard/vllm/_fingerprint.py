"""What tells a version from another of the same number, such as one in another cluster."""

import reshard
from reshard.serving import fingerprint


def fingerprint_of(info: reshard.Info) -> str:
    return fingerprint(info.run, info.time)
