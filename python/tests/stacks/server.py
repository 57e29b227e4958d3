"""A real `vllm serve` on the CPU."""

import contextlib
import http.server
import json
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import requests
import torch

from reshard import _native
from reshard._engines.access import proved


class Server:
    #: The `Authorization` header of each `post`.
    credential: str | None = None

    def __init__(self, url: str, command: list[str], environment: dict[str, str]) -> None:
        self.url, self._command, self._environment = url, command, environment
        #: The header for a guarded route. A test's own cluster brings another token.
        self.token = {"X-Reshard-Token": _native.engine_token()}

    def start(self) -> None:
        # A session of its own would escape `nice`, since Linux shares the cores among sessions first.
        self._process = subprocess.Popen(self._command, env=self._environment, process_group=0)
        self._group = self._process.pid
        while not _is_up(self):
            assert self._process.poll() is None, "the server has exited"
            time.sleep(0.2)

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._group, signal.SIGKILL)
        self._process.wait()

    def kill_its_first_process(self) -> None:
        """As the OOM killer would. `kill` still ends whatever that leaves."""
        self._process.kill()
        self._process.wait()

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        """Stops its processes for the block, or for a minute if that waits for them."""
        rescue = threading.Timer(60, os.killpg, (self._group, signal.SIGCONT))
        os.killpg(self._group, signal.SIGSTOP)
        rescue.start()
        try:
            yield
        finally:
            rescue.cancel()
            os.killpg(self._group, signal.SIGCONT)

    def post(self, path: str, **body) -> dict | None:
        headers = {"Authorization": self.credential, **self.token}
        response = requests.post(f"{self.url}/{path}", json=body, headers=headers)
        response.raise_for_status()
        return response.json() if response.content else None

    def post_signed(self, path: str, **body) -> dict:
        """As a follower calls: with a proof in place of the token."""

        def post(challenge: str) -> requests.Response:
            signed = proved(f"/{path}", body, challenge)
            return requests.post(
                f"{self.url}/{path}", json=signed, headers={"Authorization": self.credential}
            )

        (response := post(post("").json()["challenge"])).raise_for_status()
        return response.json()

    def is_up(self) -> bool:
        return requests.get(f"{self.url}/version").ok

    def version(self) -> str:
        return requests.get(f"{self.url}/weight_info").json()["weight_version"]

    def checksums(self) -> dict[str, str]:
        return self.post("weight_checker", action="checksum")["checksums"]

    def answer(self, prompt: list[int]) -> dict[int, float]:
        """The logarithms of the probabilities of the likeliest next tokens."""
        options = {"max_tokens": 1, "temperature": 0, "logprobs": 5, "return_tokens_as_token_ids": True}
        (choice,) = self.post("v1/completions", prompt=prompt, **options)["choices"]
        (likeliest,) = choice["logprobs"]["top_logprobs"]
        return {int(token.removeprefix("token_id:")): value for token, value in likeliest.items()}

    def versions_of_an_answer(self) -> list[str]:
        options = {"max_tokens": 16, "ignore_eos": True, "return_weight_versions": True}
        (choice,) = self.post("v1/completions", prompt=[5, 17], **options)["choices"]
        return [it["version"] for it in choice["weight_versions"]]

    def sample(self, prompt: list[int], tokens: int) -> tuple[list[int], list[float], list[dict]]:
        """An answer's tokens, the logarithms of their probabilities, and the spans of its versions."""
        options = {"max_tokens": tokens, "ignore_eos": True, "logprobs": 0, "temperature": 1}
        options |= {"return_tokens_as_token_ids": True, "return_weight_versions": True}
        (choice,) = self.post("v1/completions", prompt=prompt, **options)["choices"]
        chosen = [int(it.removeprefix("token_id:")) for it in choice["logprobs"]["tokens"]]
        return chosen, choice["logprobs"]["token_logprobs"], choice["weight_versions"]

    @contextlib.contextmanager
    def under_load(self) -> Iterator[set[str]]:
        """Ask before, throughout and after the block, and give the versions that the answers name."""
        versions, is_over = set(self.versions_of_an_answer()), threading.Event()

        def ask() -> None:
            while not is_over.is_set():
                versions.update(self.versions_of_an_answer())
            versions.update(self.versions_of_an_answer())

        with ThreadPoolExecutor() as pool:
            asking = pool.submit(ask)
            try:
                yield versions
            finally:
                is_over.set()
            asking.result()

    def answers_as(self, model: torch.nn.Module, prompt: list[int]) -> bool:
        """Whether the server's answer is the model's, within what bf16 allows."""
        with torch.no_grad():
            expected = model(torch.tensor([prompt])).logits[0, -1].float().log_softmax(0)
        return all(abs(expected[token] - value) < 0.1 for token, value in self.answer(prompt).items())


@contextlib.contextmanager
def balancer(route: Callable[[str, bytes], tuple[int, bytes]]) -> Iterator[str]:
    """An address that has `route(path, body)` give the status and the body of each reply."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            status, reply = route(self.path, self.rfile.read(int(self.headers.get("content-length", 0))))
            self.send_response(status)
            self.send_header("content-length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as listener:
        listener.socket.listen(128)
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{listener.server_port}"
        finally:
            listener.shutdown()


@contextlib.contextmanager
def serving(checkpoint, *options: str, dev_mode: bool = True) -> Iterator[Server]:
    command = ["vllm", "serve", str(checkpoint), *options]
    command += ["--weight-transfer-config", json.dumps({"backend": "reshard"}), "--enforce-eager"]
    command += ["--dtype", "bfloat16", "--max-model-len", "512", "--kv-cache-memory-bytes", "100000000"]
    # vLLM 0.34 reloads in place only when it is told to.
    environment = {"VLLM_RELOAD_MODE": "direct", **os.environ, "VLLM_SERVER_DEV_MODE": str(int(dev_mode))}
    environment["VLLM_ENABLE_RESPONSES_API_STORE"] = "1"
    with launched(Server, command, environment) as server:
        yield server


@contextlib.contextmanager
def launched(kind: type[Server], command: list[str], environment: dict[str, str]) -> Iterator[Server]:
    # The port stays bound, without listening, so that no other process is given it meanwhile.
    reserved = socket.socket()
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("127.0.0.1", 0))
    port = reserved.getsockname()[1]
    command = [*command, "--host", "127.0.0.1", "--port", str(port)]
    server = kind(f"http://127.0.0.1:{port}", command, environment)
    with reserved:
        try:
            server.start()
            yield server
        finally:
            server.kill()


def _is_up(server: Server) -> bool:
    try:
        return server.is_up()
    except requests.ConnectionError:
        return False
