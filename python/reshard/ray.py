"""A whole cluster inside one Ray job."""

import contextlib
import os
import secrets
import select
import socket
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import ray

from ._errors import Conflict, Denied, Error, Full, InvalidArgument, Lost, NotFound, Timeout, Unavailable

__all__ = ["cluster"]

_JOB = [sys.executable, "-P", "-m", "reshard", "job"]
_LOOK_EVERY_S = 0.5
_BY_EXIT_CODE = dict(
    enumerate([InvalidArgument, NotFound, Conflict, Unavailable, Timeout, Denied, Full, Lost], 2)
)


class _Host:
    """An actor that runs `reshard job node`, which deletes its folder even if the actor is killed."""

    def __init__(self) -> None:
        self._node: subprocess.Popen[bytes] | None = None
        # It stays bound, without listening, so that no other process is given the port.
        self._port = socket.socket()
        self._port.bind(("", 0))
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)

    def address(self) -> str:
        return f"{ray.util.get_node_ip_address()}:{self._port.getsockname()[1]}"

    def start(self, index: int, settings: Mapping[str, str]) -> None:
        # Ray kills an actor's children and its process group, so the command must be in neither.
        command = ["setsid", "--fork", *_JOB, "node", f"--index={index}", "--until-input-ends"]
        environment = {"RESHARD_LOG": "warn,openraft=off", **os.environ, **settings}
        self._node = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def has_ended(self) -> bool:
        # The command prints nothing, so its output is readable only at its end.
        assert self._node and self._node.stdout
        poll = select.poll()
        poll.register(self._node.stdout, select.POLLIN)
        return bool(poll.poll(0))

    def stop(self) -> None:
        if self._node:
            self._node.communicate()


@contextlib.contextmanager
def cluster(
    nodes: Sequence[str] | None = None,
    *,
    archive: str | None = None,
    models: Sequence[str] = (),
    environment: Mapping[str, str] | None = None,
    timeout: float = 300,
) -> Iterator[str]:
    """Run a reshard node on each Ray node, and give the admin's URL once all are ready.

    The cluster and its versions are deleted when the block ends, or the calling process does.
    The block's end first waits until the last version of each model with an archive is there.

    Args:
        nodes: The ids of two or more Ray nodes, voters first. The default is all live ones that have CPUs.
        archive: An `s3://` URL. `models` start from their newest versions there, and later ones go there.
        models: The models that must outlast the cluster.
        environment: Variables for the nodes, such as `RESHARD_JOB_DIR` or an archive's `AWS_*`.
        timeout: Seconds to wait for the start, and again for the deletion.
    """
    if not ray.is_initialized():
        raise InvalidArgument("call `ray.init` before `reshard.ray.cluster`")
    if isinstance(models, str) or bool(archive) != bool(models) or any("," in model for model in models):
        raise InvalidArgument("give `archive` together with `models`, a list of names without commas")
    if nodes is None:
        nodes = [it["NodeID"] for it in ray.nodes() if it["Alive"] and it["Resources"].get("CPU")]
    if isinstance(nodes, str) or len(nodes) < 2 or len(set(nodes)) < len(nodes):
        raise InvalidArgument(
            f"a cluster needs two or more different Ray nodes, not {nodes!r}; on one, use `reshard up`"
        )
    actor, on = ray.remote(num_cpus=0)(_Host), ray.util.scheduling_strategies.NodeAffinitySchedulingStrategy
    hosts = [actor.options(scheduling_strategy=on(node, soft=False)).remote() for node in nodes]
    try:
        addresses = ray.get([host.address.remote() for host in hosts], timeout=timeout)
        job = {"RESHARD_JOB_HOSTS": ",".join(addresses), "RESHARD_JOB_SECRET": secrets.token_hex()}
        settings = {**(environment or {}), **job}
        ray.get([host.start.remote(index, settings) for index, host in enumerate(hosts)], timeout=timeout)
        url = _wait_for_url(hosts, job, timeout)
        own = {**os.environ, **(environment or {}), "RESHARD_URL": url}
        if archive:
            _run(["resume", f"--archive={archive}", f"--models={','.join(models)}"], own)
        try:
            yield url
        finally:
            _run(["finish"], own)
    finally:
        ray.wait([host.stop.remote() for host in hosts], num_returns=len(hosts), timeout=timeout)
        for host in hosts:
            ray.kill(host)


def _run(arguments: Sequence[str], environment: Mapping[str, str]) -> None:
    ran = subprocess.run([*_JOB, *arguments], env=environment, stderr=subprocess.PIPE, text=True)
    if ran.returncode:
        raise _BY_EXIT_CODE.get(ran.returncode, Error)(ran.stderr.strip())
    sys.stderr.write(ran.stderr)


def _wait_for_url(hosts: Sequence[Any], job: Mapping[str, str], timeout: float) -> str:
    command, pipe = [*_JOB, "url", f"--timeout={timeout}"], subprocess.PIPE
    with subprocess.Popen(command, env={**os.environ, **job}, stdout=pipe, stderr=pipe, text=True) as waiting:
        try:
            while True:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    url, complaint = waiting.communicate(timeout=_LOOK_EVERY_S)
                    break
                if any(ray.get([host.has_ended.remote() for host in hosts], timeout=timeout)):
                    raise Unavailable("a node did not start; its actor's log has the cause")
        finally:
            waiting.kill()
    if waiting.returncode:
        raise _BY_EXIT_CODE.get(waiting.returncode, Error)(complaint.strip())
    return url.strip()
