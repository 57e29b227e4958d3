"""The back end in the trainer, for vLLM's `WeightTransferTrainerFactory`. Importing this registers it."""

from __future__ import annotations

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, ClassVar, Self

import requests
import torch.distributed as dist
from vllm.distributed.weight_transfer.base import (
    TrainerInitInfo,
    TrainerWeightTransferEngine,
    VLLMWeightSyncClient,
)
from vllm.distributed.weight_transfer.clients import HTTPVLLMWeightSyncClient
from vllm.distributed.weight_transfer.factory import WeightTransferTrainerFactory

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline, seconds
from reshard._engines.fingerprint import fingerprint_of
from reshard._engines.polling import pause_after
from reshard._following import Running, running_of

from . import _questions
from ._publishing import Kept, Publishing
from ._signing import signed

#: The workers' timeout in place of `math.inf`, which JSON lacks. It is over 30 years.
ENDLESS_S = 1e9
#: How long a replica may run on once another has taken its address. Kubernetes gives a pod 30 s to end.
REPLACED_ENDS_S = 60.0


@dataclass
class ReshardTrainerInitInfo(TrainerInitInfo):
    """Takes the place of `NCCLTrainerInitInfo`. Workers find the cluster through their own `$RESHARD_URL`.

    Attributes:
        model: The model's name.
        url: The cluster's URL, for the trainer alone. The default is `$RESHARD_URL`.
        timeout: Seconds for each wait: for the other ranks, the commit, and the workers' staging.
        group: The ranks that hold the model between them. The default is all.
        publisher: More keywords for `reshard.torch.Publisher`, such as `store_as` and `names`.
        running: Whether running requests "recompute" their KV cache in a load, "keep" it, or "finish" first.
    """

    backend: ClassVar[str] = "reshard"

    model: str = "policy"
    url: str | None = field(default=None, repr=False)
    timeout: float | None = None
    group: dist.ProcessGroup | None = None
    publisher: dict[str, Any] = field(default_factory=dict)
    running: Running = "recompute"

    def __post_init__(self) -> None:
        running_of(self.running)


class TrainerEngine(TrainerWeightTransferEngine[ReshardTrainerInitInfo]):
    """Publishes the trainer's weights, and has vLLM load them. Every rank makes every call.

    A failure on any rank raises on all, and the next call starts afresh.
    """

    init_info_cls = ReshardTrainerInitInfo

    def __init__(
        self,
        init: ReshardTrainerInitInfo,
        client: VLLMWeightSyncClient,
        source: Any,
        kept: Kept | None = None,
    ) -> None:
        super().__init__(client=client, source=source, is_sender=init.is_sender, rank=init.rank)
        self._init, self._publishing = init, Publishing(init, source, client, kept)
        self._staged: int | None = None
        #: That of the version which the sender has last staged.
        self._fingerprint: str | None = None
        #: The opening whose tensors the workers have planned for, as far as the sender knows.
        self._prepared: int | None = None
        #: What the workers said when the sender last staged.
        self._seen: list[dict[str, Any]] = []
        #: The version that the sender has last loaded, and the engines that took it.
        self._sent: tuple[int, frozenset[str]] | None = None
        #: The workers that the HTTP client has reached. A replica is listed under the id of one of its own.
        self._reached: set[str] = set()
        self._publishing.call("connection to vLLM").agree(self._connect)

    @classmethod
    def trainer_init(
        cls, init_info: ReshardTrainerInitInfo, *, client: VLLMWeightSyncClient, source: Any = None
    ) -> Self:
        """`source` is a `WeightSource`, or anything that a `Publisher` takes."""
        if source is None:
            raise reshard.InvalidArgument("the reshard back end needs a `source` of weights")
        return cls(init_info, client, source)

    def stage_weights(self, step: int | None = None) -> int:
        """Publish the weights, and wait until the workers have them in host memory. They serve meanwhile.

        The next `send_weights` then only loads this version, so pause the engines between the two calls.
        `step` is stored with the version, and by default counts the publishes.
        """
        version = self._commit(step)
        self._on_sender(lambda: self._stage(version))
        self._staged = version
        return version

    def send_weights(self, step: int | None = None) -> int:
        """Stage the weights unless `stage_weights` has, load them, and return the version's number.

        That number is also vLLM's `weight_version`. vLLM drops what it has cached from the old weights,
        unless it is paused with `clear_cache=False`.
        """
        staged, self._staged = self._staged, None
        if staged is not None:
            self._publishing.meet("load", lambda: None)
        version = self._commit(step) if staged is None else staged

        def load() -> None:
            if staged is None:
                self._stage(version)
            self._update(version)

        self._on_sender(load)
        return version

    def shutdown(self) -> None:
        self._publishing.close()

    def _connect(self) -> None:
        timeout = None if self._init.timeout is None else min(seconds(self._init.timeout, 0), ENDLESS_S)
        self._workers = {"model": self._init.model, "timeout": timeout}
        if self.is_sender:
            with _questions.answered("keeps its weights"):
                self._survey(0)
                self._initialise()

    def _initialise(self, **more: Any) -> None:
        client = self.client
        signed(
            client, "/init_weight_transfer_engine", self._workers | more, client.init_weight_transfer_engine
        )

    def _survey(self, version: int) -> list[dict[str, Any]]:
        """The workers' progress, if they are all that the client reaches. A balancer can gain replicas."""
        workers = _questions.progress(self.client, version, self._init.timeout)
        _questions.check_one_replica(self.client, workers, self._init.timeout)
        return workers

    def _commit(self, step: int | None) -> int:
        self._staged = None
        return self._publishing.commit(step)

    def _on_sender(self, calls: Callable[[], None]) -> None:
        """Make calls to vLLM on one rank, while the others wait for the outcome."""
        try:
            self._publishing.call("update").agree(lambda: calls() if self.is_sender else None)
        except BaseException:
            self._prepared = None
            raise

    @_questions.answered("keeps its weights")
    def _stage(self, version: int) -> None:
        start, deadline = time.monotonic(), Deadline(self._init.timeout, TRANSFER_TIMEOUT)
        self._fingerprint = fingerprint_of(
            self._publishing.store.info(self._init.model, version, timeout=deadline.left())
        )
        workers = self._seen = self._survey(version)
        self._outwait_replaced(workers, Deadline(min(deadline.left(), REPLACED_ENDS_S), 0))
        opening = self._publishing.openings
        # A server that has restarted, or that another trainer has used, reads no model or another.
        if self._prepared != opening or any(it["model"] != self._init.model for it in workers):
            self._initialise(version=version)
            self._prepared, workers = opening, _questions.progress(self.client, version, self._init.timeout)
        while any(it["staging"] for it in workers):
            if not deadline.left():
                raise reshard.Timeout(
                    f"vLLM's workers haven't staged version {version}, and keep their weights"
                )
            time.sleep(pause_after(start))
            workers = _questions.progress(self.client, version, self._init.timeout)

    def _outwait_replaced(self, workers: list[dict[str, Any]], deadline: Deadline) -> None:
        """Other workers than before mean a restart only if those have ended. Else a balancer has both."""
        if not isinstance(self.client, HTTPVLLMWeightSyncClient):
            return
        start, present = time.monotonic(), {it["rank"] for it in workers}
        while earlier := self._reached - present:
            readers = self._publishing.store.readers(self._init.model)
            if not (running := [it.name for it in readers if it.name in earlier and it.state != "silent"]):
                break
            if not deadline.left():
                raise reshard.InvalidArgument(
                    f"{self.client.base_url} reaches several replicas of vLLM, and {running[0]} would keep "
                    "its old weights; give the client a replica's own address"
                )
            time.sleep(pause_after(start))
        self._reached = present

    @_questions.answered("may still load the version, so send again")
    def _update(self, version: int) -> None:
        fields = {"version": version, "model": self._init.model, "fingerprint": self._fingerprint}
        fields["running"] = self._init.running
        try:
            self.client.start_weight_update()
        except requests.Timeout:
            raise
        except Exception:
            # An earlier trainer, or a failure on another replica, may have left an update open. This one
            # takes it over, since finishing it would load that one's version.
            pass
        signed(self.client, "/update_weights", fields, self.client.update_weights)
        # Finishing loads whichever version the workers were given last, and refuses another label for it.
        try:
            self.client.finish_weight_update(str(version))
        except requests.Timeout:
            raise
        except Exception:
            self._check_loaded(version, None, *(it["loaded"] for it in self._seen))
            raise
        self._check_loaded(version)
        self._sent = version, _questions.engines_of(self._seen)

    def _resend_if_lost(self) -> bool:
        """On the sender alone: whether the server had lost the last version, as by a restart."""
        if self._sent is None:
            return False
        version, engines = self._sent
        with _questions.answered("may have answered with other weights"):
            workers = _questions.progress(self.client, version, self._init.timeout)
        if _questions.engines_of(workers) == engines and all(it["loaded"] is not None for it in workers):
            self._check_ours(workers, version)
            return False
        self._stage(version)
        self._update(version)
        return True

    def _check_loaded(self, version: int, *or_else: int | None) -> None:
        """Raise unless the engines that staged a version have it, or one of the others."""
        workers = _questions.progress(self.client, version)
        if _questions.engines_of(workers) != _questions.engines_of(self._seen):
            raise reshard.Conflict(
                f"other engines of vLLM answer than those that staged version {version}, as after a restart "
                "or behind a balancer; send again"
            )
        self._check_ours(workers, version, *or_else)

    def _check_ours(self, workers: list[dict[str, Any]], version: int, *or_else: int | None) -> None:
        wanted = self._init.model, version
        if any((it["reads"], it["loaded"]) != wanted and it["loaded"] not in or_else for it in workers):
            raise reshard.Conflict(
                f"another trainer has updated vLLM meanwhile, so it doesn't serve version {version} of model "
                f"{self._init.model!r}; give each server one trainer at a time"
            )


WeightTransferTrainerFactory.register_engine("reshard", TrainerEngine)
