"""A whole cluster inside one Ray job."""

import contextlib
import os
import secrets
import select
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping, Sequence

import ray

from ._errors import Conflict, Denied, Error, Full, InvalidArgument, Lost, NotFound, Timeout, Unavailable

__all__ = ["cluster"]

_RESHARD = [sys.executable, "-P", "-m", "reshard"]
_JOB = [*_RESHARD, "job"]
_LOOK_EVERY_S = 0.5
_TOKEN_WITHIN_S = 10
#: Sockets take no infinite timeout.
_LONGEST_WAIT_S = 10**6
_FOLDERS_STAY = (
    "Each host keeps its folder, reshard-job-ID-INDEX. To get at its versions, run `. FOLDER/job.env; "
    "reshard job node --again --index INDEX` on each, and then `reshard job finish`."
)
#: The exit code of a `finish` that has found no archive, and can't rule one out.
_ARCHIVES_UNKNOWN = 10
_BY_EXIT_CODE = dict(
    enumerate([InvalidArgument, NotFound, Conflict, Unavailable, Timeout, Denied, Full, Lost], 2)
)


class _Host:
    """An actor that starts `reshard job node`, which then obeys only the driver. So Ray may kill it."""

    def __init__(self) -> None:
        # It stays bound, without listening, so that no other process is given the port.
        self._port = socket.socket()
        self._port.bind(("", 0))
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._listener = socket.create_server(("", 0))

    def address(self) -> tuple[str, int, int]:
        """The host, the node's port, and the port for the driver's line."""
        return ray.util.get_node_ip_address(), self._port.getsockname()[1], self._listener.getsockname()[1]

    def start(self, index: int, settings: Mapping[str, str], token: bytes, timeout: float) -> None:
        # Ray kills an actor's children and its process group, so the command must be in neither.
        command = ["setsid", "--fork", *_JOB, "node", f"--index={index}", "--until-input-ends"]
        environment = {"RESHARD_LOG": "warn,openraft=off", **_without_archive(os.environ), **settings}
        self._listener.settimeout(min(timeout, _LONGEST_WAIT_S))
        with self._listener:
            while True:
                with self._listener.accept()[0] as line:
                    if _is_drivers(line, token):
                        _keep_alive(line)
                        subprocess.run(
                            command, env=environment, stdin=line.fileno(), stdout=line.fileno(), check=True
                        )
                        return


def _is_drivers(line: socket.socket, token: bytes) -> bool:
    line.settimeout(_TOKEN_WITHIN_S)
    try:
        return secrets.compare_digest(line.recv(len(token), socket.MSG_WAITALL), token)
    except OSError:
        return False
    finally:
        line.settimeout(None)


def _keep_alive(line: socket.socket) -> None:
    """No firewall then forgets the idle line, and it breaks only after two hours of silence."""
    line.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in (socket.TCP_KEEPIDLE, 60), (socket.TCP_KEEPINTVL, 60), (socket.TCP_KEEPCNT, 120):
        line.setsockopt(socket.IPPROTO_TCP, option, value)


def _ends_within(line: socket.socket, seconds: float) -> bool:
    """The command prints nothing, so its line is readable only at its end."""
    poll = select.poll()
    poll.register(line, select.POLLIN)
    return bool(poll.poll(1000 * min(max(seconds, 0), _LONGEST_WAIT_S)))


def _end_nodes(lines: Sequence[socket.socket], verdict: bytes, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    with contextlib.ExitStack() as closing:
        for line in lines:
            with contextlib.suppress(OSError):
                closing.enter_context(line).sendall(verdict + b"\n")
        for line in lines:
            _ends_within(line, deadline - time.monotonic())


def _without_archive(environment: Mapping[str, str]) -> dict[str, str]:
    """Only `cluster`'s arguments name the archive."""
    return {
        key: it for key, it in environment.items() if key not in ("RESHARD_JOB_ARCHIVE", "RESHARD_JOB_MODELS")
    }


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
    The block's end first ends all changes to the models with an archive, and waits until their last versions
    are there. If a job with an archive ends in any other way, the nodes' folders stay.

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
    # Each node's standard input is a connection from this process, which ends when the process does.
    lines: list[socket.socket] = []
    token, verdict = secrets.token_bytes(), b"delete"
    try:
        addresses = ray.get([host.address.remote() for host in hosts], timeout=timeout)
        job = {
            "RESHARD_JOB_HOSTS": ",".join(f"{ip}:{port}" for ip, port, _ in addresses),
            "RESHARD_JOB_SECRET": secrets.token_hex(),
        }
        for ip, _, port in addresses:
            try:
                lines.append(socket.create_connection((ip, port), min(timeout, _LONGEST_WAIT_S)))
                _keep_alive(lines[-1])
                lines[-1].sendall(token)
            except OSError as error:
                raise Unavailable(f"cannot reach the Ray node at {ip}:{port}: {error}") from None
        settings = dict(environment or {})
        if archive:
            settings |= {"RESHARD_JOB_ARCHIVE": archive, "RESHARD_JOB_MODELS": ",".join(models)}
        starts = [
            host.start.remote(index, settings | job, token, timeout) for index, host in enumerate(hosts)
        ]
        ray.get(starts, timeout=timeout)
        url = _wait_for_url(lines, settings | job, timeout)
        own = {**_without_archive(os.environ), **settings, "RESHARD_URL": url}
        if archive:
            _run(["resume"], own)
        verdict = b"keep"
        try:
            yield url
        finally:
            try:
                is_archived = _run(["finish"], own) == 0
            except BaseException as error:
                error.add_note(_FOLDERS_STAY)
                raise
            if is_archived:
                verdict = b"delete"
            else:
                print(_FOLDERS_STAY, file=sys.stderr)
    finally:
        try:
            # That also ends the line of a host whose node never started.
            for host in hosts:
                ray.kill(host)
        finally:
            _end_nodes(lines, verdict, timeout)


def _run(arguments: Sequence[str], environment: Mapping[str, str]) -> int:
    ran = subprocess.run([*_JOB, *arguments], env=environment, stderr=subprocess.PIPE, text=True)
    if ran.returncode not in (0, _ARCHIVES_UNKNOWN):
        raise _BY_EXIT_CODE.get(ran.returncode, Error)(ran.stderr.strip())
    sys.stderr.write(ran.stderr)
    return ran.returncode


def _wait_for_url(lines: Sequence[socket.socket], job: Mapping[str, str], timeout: float) -> str:
    command, pipe = [*_JOB, "url", f"--timeout={timeout}"], subprocess.PIPE
    with subprocess.Popen(command, env={**os.environ, **job}, stdout=pipe, stderr=pipe, text=True) as waiting:
        try:
            while True:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    url, complaint = waiting.communicate(timeout=_LOOK_EVERY_S)
                    break
                if any(_ends_within(line, 0) for line in lines):
                    raise Unavailable("a node did not start; its actor's log has the cause")
        finally:
            waiting.kill()
    if waiting.returncode:
        raise _BY_EXIT_CODE.get(waiting.returncode, Error)(complaint.strip())
    return url.strip()
