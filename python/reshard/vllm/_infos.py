"""What callers give the back end's workers."""

from __future__ import annotations

from dataclasses import dataclass, field

from vllm.distributed.weight_transfer.base import WeightTransferInitInfo, WeightTransferUpdateInfo

from reshard._engines.follower import Ahead
from reshard._following import Running, running_of


@dataclass
class InitInfo(WeightTransferInitInfo):
    """Giving the same model and URL again keeps the connection and the staged weights.

    Attributes:
        model: The model's name.
        url: The cluster's URL. The default is the worker's `$RESHARD_URL`.
        timeout: The seconds that an update may wait for its version.
        version: Start to stage versions with this one's tensors now, and not only after the first update.
        name: What the replica is listed as.
        ahead: What is done for a newer version before an update asks for it.
        pin: The pin that `reshard follow` takes its versions from.
        assume: A version or pin that the engine's checkpoint probably equals.
        cluster: The id of the cluster that `reshard follow` uses.
        proof: What lets a trainer's call through the HTTP server.
    """

    model: str
    url: str | None = field(default=None, repr=False)
    timeout: float | None = field(default=None, compare=False)
    version: int | None = field(default=None, compare=False)
    name: str | None = field(default=None, compare=False)
    ahead: Ahead = field(default="fill", compare=False)
    pin: str | None = field(default=None, compare=False)
    assume: int | str | None = field(default=None, compare=False)
    cluster: str | None = None
    proof: str | None = field(default=None, compare=False, repr=False)


@dataclass
class UpdateInfo(WeightTransferUpdateInfo):
    """A number and never "the latest", since replicas don't confer and must all load the same version.

    With `model`, the update fails if the engine has meanwhile been told to read another. With `fingerprint`,
    which a trainer's engine gives, it fails if the workers have another version of that number. `running`
    says what the load does with running requests.
    """

    version: int
    model: str | None = None
    fingerprint: str | None = None
    proof: str | None = field(default=None, repr=False)
    running: Running = "recompute"

    def __post_init__(self) -> None:
        running_of(self.running)
