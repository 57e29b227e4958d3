"""Linux before 5.1, which can't seal memory against new writers. A seccomp filter stands in for it."""

import ctypes
import errno
import fcntl
import multiprocessing
import platform
import struct
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from conftest import running

import reshard

FCNTL = {"x86_64": 72, "aarch64": 25}[platform.machine()]
F_SEAL_FUTURE_WRITE = 0x10
PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 38, 22, 2


def refuse_the_seal() -> None:
    """Make this process and its children get EINVAL for it."""
    load, if_equal, if_any_bit, answer = 0x20, 0x15, 0x45, 0x06
    # Each is an operation, the lines to skip if it holds and if it doesn't, and an operand.
    lines = [
        (load, 0, 0, 0),  # The call's number.
        (if_equal, 0, 5, FCNTL),
        (load, 0, 0, 24),  # Its second argument.
        (if_equal, 0, 3, fcntl.F_ADD_SEALS),
        (load, 0, 0, 32),  # Its third.
        (if_any_bit, 0, 1, F_SEAL_FUTURE_WRITE),
        (answer, 0, 0, 0x50000 | errno.EINVAL),
        (answer, 0, 0, 0x7FFF0000),  # Allow it.
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in lines))
    prctl, program = ctypes.CDLL(None).prctl, struct.pack("HP", len(lines), ctypes.addressof(code))
    assert prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))) == 0
    assert prctl(PR_SET_SECCOMP, ctypes.c_ulong(SECCOMP_MODE_FILTER), program) == 0


def sync_twice() -> str:
    """Return the nodes' logs."""
    refuse_the_seal()
    weights, copy = np.arange(4 << 20, dtype=np.uint32), np.empty(4 << 20, np.uint32)
    with running() as cluster, reshard.connect() as store:
        writer = store.writer("policy", [reshard.Shard("w", weights)])
        reader = store.reader("policy", [reshard.Shard("w", copy)])
        for _ in range(2):
            weights[::100] += 1
            reader.fetch(writer.publish().wait())
            assert np.array_equal(weights, copy)
        # The bytes came through the host's node.
        assert store.traffic().received < weights.nbytes / 10
        return "".join(it.read_text() for it in Path(cluster.nodes[0]["dir"]).parent.glob("*.log"))


def test_a_node_says_so_and_stages_on_its_disk():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        logs = process.submit(sync_twice).result()
    assert "needs Linux 5.1 or later" in logs
