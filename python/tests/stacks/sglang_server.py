"""A real SGLang server on the CPU."""

import contextlib
import os
import socket
import sys
from collections.abc import Iterator

import psutil
import requests

from .server import Server, launched


class Sglang(Server):
    # SGLang gives checksums only to an administrator.
    credential = "Bearer secret"

    def is_up(self) -> bool:
        return requests.get(f"{self.url}/model_info").ok

    def version(self) -> str:
        return requests.get(f"{self.url}/model_info").json()["weight_version"]

    def checksums(self) -> list[dict[str, str]]:
        return [it["checksums"] for it in self.post("weights_checker", action="checksum")["ranks"]]

    def generate(self, prompt: list[int], tokens: int, **options) -> dict:
        sampling = {"max_new_tokens": tokens, "temperature": 0, "ignore_eos": True}
        return self.post("generate", input_ids=prompt, sampling_params=sampling, **options)["meta_info"]

    def answer(self, prompt: list[int]) -> dict[int, float]:
        (likeliest,) = self.generate(prompt, 1, return_logprob=True, top_logprobs_num=5)[
            "output_top_logprobs"
        ]
        return {token: value for value, token, _ in likeliest}

    def sample(self, prompt: list[int], tokens: int) -> tuple[list[int], list[float], list[dict]]:
        sampling = {"max_new_tokens": tokens, "temperature": 1, "ignore_eos": True}
        info = self.post("generate", input_ids=prompt, sampling_params=sampling, return_logprob=True)[
            "meta_info"
        ]
        values, chosen, _ = zip(*info["output_token_logprobs"], strict=True)
        return list(chosen), list(values), info["weight_versions"]

    def versions_of_an_answer(self) -> list[str]:
        return [it["version"] for it in self.generate([5, 17], 16)["weight_versions"]]


def has_fallen_back(capfd) -> bool:
    """Whether a rank has logged that it runs SGLang's loaders for each version."""
    print(log := capfd.readouterr().err)
    return "reshard keeps a second copy" in log or "reshard runs SGLang's own update" in log


@contextlib.contextmanager
def serving(checkpoint, *options: str) -> Iterator[Sglang]:
    addresses = {
        it.address for own in psutil.net_if_addrs().values() for it in own if it.family == socket.AF_INET
    }
    assert addresses == {"127.0.0.1"}, (
        "SGLang needs a network with only loopback: use `scripts/stacks run sglang`"
    )
    command = [sys.executable, "-m", "sglang.launch_server", f"--model-path={checkpoint}", "--device=cpu"]
    command += ["--attention-backend=torch_native", "--grammar-backend=none", "--sleep-on-idle"]
    command += ["--dtype=bfloat16", "--max-total-tokens=4096", "--log-level=warning"]
    command += ["--disable-custom-all-reduce", "--admin-api-key=secret", *options]
    with launched(
        Sglang, command, {**os.environ, "RESHARD_SGLANG": "1", "OMP_WAIT_POLICY": "passive"}
    ) as server:
        yield server
