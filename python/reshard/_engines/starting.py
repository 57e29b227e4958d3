"""`--load-format reshard`: a server gets its files from the store, and runs its own follower.

Its ranks start as for `--load-format dummy`, and the follower brings their first version.
"""

from __future__ import annotations

import ctypes
import hashlib
import json
import logging
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

FORMAT = "reshard"
#: It tells each process of the HTTP server that the weights are random until the first version.
STARTS_EMPTY = "RESHARD_INTERNAL_STARTS_EMPTY"
#: The header of a request that the server makes of itself, such as its warm-up, which needs no version.
OWN_CALL = "x-reshard-own-call"
#: What `--model-loader-extra-config` may give to `reshard follow`.
OPTIONS = ("pin", "name", "max_behind", "max_paused", "running", "timeout")
#: With remote code, these are the files that a `Publisher` adds by itself.
CONFIGS = ("config.json", "generation_config.json")
#: The pause before a follower that was stopped or killed is started again.
RESTART_S = 1.0
PR_SET_PDEATHSIG = 1
#: Where the files go, within the user's cache.
FOLDERS = ("reshard", "files")

_PYTHON = [sys.executable, "-P", "-m"]


def start(
    model: str, extra: object, host: str | None, port: int, *, follows: bool, needs_tokenizer: bool = False
) -> str:
    """Return a folder with the model's config and tokenizer. It waits for a first version.

    A process that `follows` has the replica's HTTP server, at this address.
    """
    options = _options(extra)
    host = {None: "127.0.0.1", "": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
    url = f"http://[{host}]:{port}" if ":" in str(host) else f"http://{host}:{port}"
    flags = [f"--{key.replace('_', '-')}={it}" for key, it in options.items()]
    # That refuses a wrong value now, and not once the engine is up.
    _run("follow", *flags, "--help")
    waits = [f"--{flag}={options[key]}" for key, flag in _OF_EXPORT.items() if key in options]
    print(f"reshard waits for a version of model {model!r} in the store", file=sys.stderr, flush=True)
    folder = _files(model, waits)
    if needs_tokenizer and all(it.name in CONFIGS or it.suffix == ".py" for it in folder.glob("[!.]*")):
        raise SystemExit(
            f"model {model!r} was published without a tokenizer; give its Publisher the tokenizer's files as "
            "files=, or name a tokenizer in the server's own options"
        )
    os.environ[STARTS_EMPTY] = "1"
    if follows:
        command = _command("follow", f"--engine={url}", *flags, "--", model)
        threading.Thread(target=_keep_running, args=[command], name="reshard-follow", daemon=True).start()
    return str(folder)


def is_from_the_store(folder: Path) -> bool:
    """Whether `start` has made it. A worker may have nothing else of the server's environment."""
    return folder.parts[-3:-1] == FOLDERS


def refuse(option: str) -> SystemExit:
    return SystemExit(
        f"--load-format {FORMAT} can't follow a server with {option}; start that with --load-format dummy "
        "from `reshard export --no-weights`, and run `reshard follow` for each plain HTTP address"
    )


_OF_EXPORT = {"pin": "version", "timeout": "timeout"}


def _options(extra: object) -> dict[str, object]:
    try:
        given = json.loads(extra) if isinstance(extra, str) else extra or {}
    except ValueError:
        given = extra
    if not isinstance(given, dict) or not given.keys() <= set(OPTIONS):
        raise SystemExit(
            f"with --load-format {FORMAT}, --model-loader-extra-config must be a JSON object with some of "
            f"the keys {', '.join(OPTIONS)}, and not {extra!r}"
        )
    return {key: it for key, it in given.items() if it is not None}


def _command(*arguments: str) -> list[str]:
    """One of `reshard`, which ends with the thread that runs it, even if this process is killed."""
    return [*_PYTHON, __name__, str(os.getpid()), *arguments]


def _run(*arguments: str) -> None:
    """Its error goes to stderr."""
    if code := subprocess.run(_command(*arguments), stdout=subprocess.DEVNULL).returncode:
        raise SystemExit(code)


def _files(model: str, flags: list[str]) -> Path:
    """The same files always get the same path, since engines cache what they compile under that."""
    root = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", *FOLDERS)
    root.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=root) as scratch:
        _run("export", "--no-weights", *flags, "--", model, str(made := Path(scratch, "model")))
        digest = hashlib.sha256()
        for it in sorted(filter(Path.is_file, made.rglob("*"))):
            digest.update(f"{it.relative_to(made)} {it.stat().st_size} ".encode() + it.read_bytes())
        folder = root / digest.hexdigest()[:32]
        # Another replica may be making the same, and a cleaner may have removed some of its files.
        for it in sorted(filter(Path.is_file, made.rglob("*"))):
            (place := folder / it.relative_to(made)).parent.mkdir(parents=True, exist_ok=True)
            it.replace(place)
    return folder


def _keep_running(command: list[str]) -> None:
    """A follower exits with an error only if no retry could help, so the server then stops too.

    After SIGTERM it exits with 0, and leaves the replica ready however far that falls behind.
    """
    while subprocess.run(command, stdin=subprocess.DEVNULL).returncode <= 0:
        time.sleep(RESTART_S)
    logging.getLogger("reshard").error("the server stops, since its follower has failed")
    os.kill(os.getpid(), signal.SIGTERM)


def _run_until_the_end_of(parent: int, arguments: list[str]) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    if os.getppid() == parent:
        os.execv(sys.executable, [*_PYTHON, "reshard", *arguments])


if __name__ == "__main__":
    _run_until_the_end_of(int(sys.argv[1]), sys.argv[2:])
