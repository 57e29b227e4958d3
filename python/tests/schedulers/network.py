"""A network of namespaces from which no packet can leave, and whose processes end with the test."""

import contextlib
import functools
import itertools
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]
#: The address of the test itself.
GATEWAY = "192.0.2.254"
#: It only ends a test that would hang.
WAIT_S = 240


def run(*command, **options):
    ran = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert ran.returncode == 0, f"{command}\n{ran.stdout}{ran.stderr}"
    return ran.stdout


def until(what, happened):
    deadline = time.monotonic() + WAIT_S
    while not (outcome := happened()):
        assert time.monotonic() < deadline, f"this never happened: {what}"
        time.sleep(0.2)
    return outcome


def needs(*programs):
    missing = [it for it in programs if not shutil.which(it)] + ["root"] * (os.geteuid() != 0)
    return pytest.mark.skipif(bool(missing), reason=f"needs {', '.join(missing)}")


def isolated(test):
    """Run a test that takes no fixtures in new namespaces, with loopback alone, in an empty folder."""

    @functools.wraps(test)
    def outside():
        unshare = ["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--mount-proc", "--kill-child"]
        # The shell stays, to reap orphans.
        shell = ["sh", "-ec", 'ip link set lo up; mount -t tmpfs none /run; "$@"; exit', "-"]
        call = f"from {test.__module__} import {test.__name__} as test"
        call += f"; from {__name__} import inside; inside(test)"
        environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
        environment = {
            key: value for key, value in environment.items() if not key.startswith(("RESHARD_", "AWS_"))
        }
        with tempfile.TemporaryDirectory(prefix="reshard-") as folder:
            # The caller's path may name the package under test.
            paths = [str(ROOT / "python/tests"), *filter(None, os.environ.get("PYTHONPATH", "").split(":"))]
            environment |= {"HOME": folder, "PYTHONPATH": ":".join(map(os.path.abspath, paths))}
            environment |= {"RESHARD_RUNTIME_DIR": "/run/sockets", "RESHARD_THREADS": "2", "GOMAXPROCS": "2"}
            environment["RESHARD_FEW_VOTERS"] = "1"
            environment["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
            ran = subprocess.run([*unshare, *shell, sys.executable, "-uc", call], cwd=folder, env=environment)
            for log in sorted(Path(folder).glob("*.log")) if ran.returncode else []:
                print(f"--- {log.name}", *log.read_text().splitlines()[-40:], sep="\n")
            errors = [it.read_text() for it in Path(folder).glob("error.txt")]
        assert ran.returncode == 0, errors

    return outside


def inside(test):
    error_file = Path("error.txt").absolute()
    try:
        test.__wrapped__()
    except Exception as error:
        error_file.write_text(repr(error))
        subprocess.run(
            "ps -eo pid,ppid,stat,netns,etimes,args; head -n 2 /proc/net/stat/arp_cache", shell=True
        )
        raise
    # The namespace's end stops what the test has started, sooner than their own handlers would.
    os._exit(0)


class Network:
    """A bridge and its names. Make it only in an `isolated` test."""

    def __init__(self):
        self._numbers, self._lock = itertools.count(1), threading.Lock()
        self._names = {"localhost": "127.0.0.1", "gateway": GATEWAY}
        Path("hosts").touch()
        self.name()
        script = f"""ip link add site type bridge; ip link set site address 02:00:00:00:00:01 up
            ip address add {GATEWAY}/24 dev site; mount --bind hosts /etc/hosts; hostname gateway"""
        run("sh", "-ec", script)

    def name(self, **addresses):
        with self._lock, open("hosts", "r+") as file:
            self._names |= addresses
            # No line changes its length, so a reader never sees a file that is cut short.
            file.write("".join(f"{address:15} {name}\n" for name, address in self._names.items()))

    def add_host(self, name):
        host = Host(name, next(self._numbers))
        self.name(**{name: host.address})
        return host


def _emptying(folder):
    """Commands that hide all in a folder, except the checkout, its Python and the test's own files."""
    kept = sorted({it for it in (ROOT, Path(sys.prefix), Path.cwd()) if it.is_relative_to(folder)})
    kept = dict(enumerate((shlex.quote(str(it)) for it in kept), start=3))
    opening = [f"exec {fd}<{it}" for fd, it in kept.items()]
    binding = [f"mount --mkdir --no-canonicalize --rbind /proc/self/fd/{fd} {it}" for fd, it in kept.items()]
    return "; ".join([*opening, f"mount -t tmpfs none {folder}", *binding])


class Host:
    """It has its own address, name, /run, /var/lib and /var/tmp. `enter` runs a command there."""

    def __init__(self, name, number):
        self.address, self._link = f"192.0.2.{number}", f"host{number}"
        script = f"""hostname {name.split(".")[0]}
            {"; ".join(map(_emptying, ["/run", "/var/lib", "/var/tmp"]))}
            ip link add eth0 type veth peer {self._link} netns {os.getpid()}; ip link set lo up
            ip link set eth0 up; ip address add {self.address}/24 dev eth0; echo; exec sleep infinity"""
        self._keeper = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "sh", "-ec", script], stdout=subprocess.PIPE
        )
        assert self._keeper.stdout.readline(), f"{name} didn't boot"
        run("ip", "link", "set", self._link, "master", "site", "up")
        self.enter = ["nsenter", f"--target={self._keeper.pid}", "--net", "--mount", "--uts", "--wd"]
        self.root = Path(f"/proc/{self._keeper.pid}/root")
        self.files_at_boot = set(self.root.glob("var/tmp/*"))

    def cut_off(self):
        run("ip", "link", "delete", self._link)

    def lose_power(self):
        self.cut_off()
        self.send(signal.SIGKILL)

    def send(self, number, *words):
        for process in self.processes(*words):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, number)

    def processes(self, *words):
        """The ids of this host's processes that have all these arguments."""
        own, found = os.readlink(f"/proc/{self._keeper.pid}/ns/net"), []
        for process in processes(*words):
            with contextlib.suppress(OSError):
                found += [process] * (os.readlink(f"/proc/{process}/ns/net") == own)
        return found


def processes(*words):
    """The ids of the test's own processes that have all these arguments."""
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            found += [int(path.parent.name)] * (set(words) <= set(path.read_text().split("\0")))
        except OSError:
            continue
    return found
