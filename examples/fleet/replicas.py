"""Starting replicas, as Kubernetes or Slurm would. Each is an engine with `reshard follow` beside it."""

import contextlib
import json
import os
import secrets
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import huggingface_hub
import requests

STACKS = Path(__file__).parents[2] / "scripts/stacks"
#: SGLang gives checksums only to a caller that has its key.
ADMIN_KEY = secrets.token_hex()
#: The engines and their followers inherit it.
ENGINE_TOKEN = os.environ.setdefault("RESHARD_ENGINE_TOKEN", secrets.token_hex())


class Kind:
    """How to run one kind of engine, for a model in the store that is published with `quantize`."""

    def __init__(self, model: str, quantize: str | None = None) -> None:
        self.model, self.quantize = model, quantize


class Vllm(Kind):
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


class Sglang(Kind):
    def __str__(self) -> str:
        return f"SGLang in {self.quantize or 'bf16'}"

    def command(self, folder: Path, port: int, follows: bool) -> list[str]:
        words = [str(STACKS), "run", "sglang", "env", "RESHARD_SGLANG=1"]
        words += ["python", "-m", "sglang.launch_server", f"--model-path={folder}", "--dtype=bfloat16"]
        words += ["--served-model-name=policy", f"--port={port}", f"--admin-api-key={ADMIN_KEY}"]
        words += ["--device=cpu", "--attention-backend=torch_native", "--grammar-backend=none"]
        words += ["--sleep-on-idle", "--context-length=512", "--max-total-tokens=4096"]
        return [*words, "--load-format=dummy"] if follows else words

    def ask(self, url: str, request: dict) -> tuple[dict, set[str]]:
        """TRL wants the tokens' numbers in vLLM's form."""
        prompts = [it for it in request["prompt"] for _ in range(request.get("n", 1))]
        sampling = {it: request[it] for it in ("temperature", "top_p", "min_p") if it in request}
        sampling |= {"max_new_tokens": request["max_tokens"], "top_k": request.get("top_k") or -1}
        body = {"input_ids": prompts, "sampling_params": sampling, "return_logprob": True}
        infos, choices = [it["meta_info"] for it in post(f"{url}/generate", body)], []
        for prompt, info in zip(prompts, infos, strict=True):
            values, tokens, _ = zip(*info["output_token_logprobs"], strict=True)
            names = [f"token_id:{it}" for it in tokens]
            logprobs = {"tokens": names, "token_logprobs": values, "top_logprobs": [None] * len(tokens)}
            choices.append({"prompt_token_ids": prompt, "token_ids": tokens, "logprobs": logprobs})
        return {"choices": choices}, {span["version"] for it in infos for span in it["weight_versions"]}

    def weights(self, url: str) -> dict[str, str]:
        return post(f"{url}/weights_checker", {"action": "checksum"})["ranks"][0]["checksums"]

    def reload(self, url: str, folder: Path) -> None:
        post(f"{url}/update_weights_from_disk", {"model_path": str(folder), "load_format": "auto"})


BF16, FP8 = Vllm("policy"), Vllm("policy-fp8", "fp8-channel")
#: The first is the one that is killed.
KINDS = [BF16, BF16, FP8, Sglang("policy")]


class Replica:
    """It starts with an empty folder, and follows. With `version`, it is a cold start from that one."""

    def __init__(self, name: str, kind: Kind, root: Path, version: int | None = None) -> None:
        self.name, self.kind, self._log, folder = name, kind, root / f"{name}.log", root / name
        # The port stays bound, without listening, so that nothing else is given it while the engine starts.
        self._port = socket.socket()
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port.bind(("127.0.0.1", 0))
        port = self._port.getsockname()[1]
        self.url = f"http://127.0.0.1:{port}"

        follows = version is None
        self._probe = "health" if follows else "v1/models"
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
            options = {"stdout": log, "stderr": log, "process_group": 0}
            self._processes = [subprocess.Popen(it, **options) for it in commands]

    def __str__(self) -> str:
        return f"{self.name} ({self.kind})"

    def is_ready(self) -> bool:
        try:
            return requests.get(f"{self.url}/{self._probe}", timeout=30).ok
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
            end_group(process)


def end_group(process: subprocess.Popen) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


@contextlib.contextmanager
def cluster() -> Iterator[Path]:
    """Runs `reshard up` in a new folder, for this process and its children."""
    with tempfile.TemporaryDirectory(prefix="reshard-") as folder:
        os.environ["RESHARD_RUNTIME_DIR"] = f"{folder}/run"
        with subprocess.Popen(
            ["reshard", "up", "--json", f"--dir={folder}/cluster"], stdout=subprocess.PIPE
        ) as up:
            try:
                os.environ["RESHARD_URL"] = json.loads(up.stdout.readline())["url"]
                yield Path(folder)
            finally:
                up.terminate()


def leave_the_network(checkpoint: str | None) -> None:
    """Download the model, and start this program again with only loopback, which SGLang gets."""
    if "FLEET_IS_ALONE" not in os.environ:
        if checkpoint and not Path(checkpoint).is_dir():
            huggingface_hub.snapshot_download(
                checkpoint, allow_patterns=["*.json", "*.jinja", "*.txt", "*.safetensors"]
            )
        os.environ.update(FLEET_IS_ALONE="1", HF_HUB_OFFLINE="1")
        alone = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
        os.execvp("unshare", [*alone, sys.executable, *sys.argv])


def post(url: str, body: dict) -> dict:
    headers = {"Authorization": f"Bearer {ADMIN_KEY}", "X-Reshard-Token": ENGINE_TOKEN}
    response = requests.post(url, json=body, headers=headers)
    response.raise_for_status()
    return response.json()
