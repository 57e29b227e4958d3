"""Starting replicas, as Kubernetes or Slurm would. Each is an engine with `reshard follow` beside it."""

import contextlib
import json
import os
import shlex
import signal
import socket
import subprocess
import time
from pathlib import Path

import requests


class Vllm:
    """How to run one kind of engine, for a model in the store that is published with `quantize`."""

    def __init__(self, model: str, quantize: str | None = None) -> None:
        self.model, self.quantize = model, quantize

    def __str__(self) -> str:
        return f"vLLM in {self.quantize or 'bf16'}"

    def command(self, folder: Path, port: int, follows: bool) -> list[str]:
        # Only `weights` and `reload` need the development mode.
        words = ["env", "VLLM_SERVER_DEV_MODE=1", "vllm", "serve", str(folder), "--served-model-name=policy"]
        words += [
            "--host=127.0.0.1",
            f"--port={port}",
            "--dtype=bfloat16",
            "--logprobs-mode=processed_logprobs",
        ]
        words += ["--enforce-eager", "--max-model-len=512", "--kv-cache-memory-bytes=100000000"]
        words += ["--weight-transfer-config", json.dumps({"backend": "reshard"})]
        if follows:
            words += ["--middleware=reshard.vllm.Followed", "--load-format=dummy"]
        return words

    def ask(self, url: str, request: dict) -> tuple[dict, set[str]]:
        """The answer to a request for completions, and the versions that it names."""
        answer = post(f"{url}/v1/completions", {**request, "return_weight_versions": True})
        return answer, {span["version"] for it in answer["choices"] for span in it["weight_versions"]}

    def weights(self, url: str) -> dict[str, str]:
        """A checksum of each tensor in the engine's memory."""
        return post(f"{url}/weight_checker", {"action": "checksum"})["checksums"]

    def reload(self, url: str, folder: Path) -> None:
        """The engine's own way to take new weights, which a benchmark times."""
        post(f"{url}/collective_rpc", {"method": "reload_weights", "kwargs": {"weights_path": str(folder)}})


BF16, FP8 = Vllm("policy"), Vllm("policy-fp8", "fp8-channel")
#: The first is the one that is killed.
KINDS = [BF16, BF16, FP8, BF16]


class Replica:
    """It starts with an empty folder, and follows. With `version`, it is a cold start from that one."""

    def __init__(self, name: str, kind: Vllm, root: Path, version: int | None = None) -> None:
        self.name, self.kind, self._log, folder = name, kind, root / f"{name}.log", root / name
        # The port stays bound, without listening, so that nothing else is given it while the engine starts.
        self._port = socket.socket()
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port.bind(("127.0.0.1", 0))
        port = self._port.getsockname()[1]
        self.url = f"http://127.0.0.1:{port}"

        follows = version is None
        export = [
            "reshard",
            "export",
            kind.model,
            str(folder),
            "--no-weights" if follows else f"--version={version}",
        ]
        commands = [
            ["sh", "-c", f"{shlex.join(export)} && exec {shlex.join(kind.command(folder, port, follows))}"]
        ]
        if follows:
            commands.append(
                ["reshard", "follow", kind.model, f"--engine={self.url}", f"--name={name}", "--max-paused=1"]
            )
        with self._log.open("a") as log:
            options = {"stdout": log, "stderr": log, "start_new_session": True}
            self._processes = [subprocess.Popen(it, **options) for it in commands]

    def __str__(self) -> str:
        return f"{self.name} ({self.kind})"

    def is_ready(self) -> bool:
        try:
            return requests.get(f"{self.url}/health", timeout=30).ok
        except requests.RequestException:
            return False

    def failure(self) -> str | None:
        """The log of a replica that has exited by itself."""
        has_exited = any(it.poll() is not None for it in self._processes)
        return f"{self._log.read_text()}\n{self} has exited" if has_exited else None

    def wait_until_ready(self) -> None:
        while not self.is_ready():
            if failure := self.failure():
                raise SystemExit(failure)
            time.sleep(0.2)

    def weights(self) -> dict[str, str]:
        self.wait_until_ready()
        return self.kind.weights(self.url)

    def kill(self) -> None:
        processes, self._processes = self._processes, []
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def post(url: str, body: dict) -> dict:
    response = requests.post(url, json=body)
    response.raise_for_status()
    return response.json()
