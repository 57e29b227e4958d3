"""One command starts an SGLang that has no files, and keeps it current."""

from . import starting
from .sglang_server import serving


def test_a_server_starts_from_the_store_and_follows_by_itself(store, model, tmp_path, monkeypatch, capfd):
    starting.check(serving, store, model, tmp_path, monkeypatch, capfd, "--tp-size=2", "--log-level=info")
