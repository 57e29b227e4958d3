"""One command starts an SGLang that has no files, and keeps it current."""

import argparse

from . import starting
from .sglang_server import serving


def test_a_server_starts_from_the_store_and_follows_by_itself(store, model, tmp_path, monkeypatch, capfd):
    starting.check(serving, store, model, tmp_path, monkeypatch, capfd, "--tp-size=2", "--log-level=info")


def test_only_a_draft_that_versions_fill_starts_as_a_dummy(monkeypatch):
    from reshard.sglang import _starting

    def rewritten(draft: str) -> tuple[str, str | None]:
        args = parser.parse_args(["--model-path=policy", f"--speculative-draft-model-path={draft}"])
        _starting._rewrite(args)
        return args.speculative_draft_model_path, args.speculative_draft_load_format

    monkeypatch.setattr(_starting.starting, "start", lambda *_, **__: "folder")
    _starting.ServerArgs.add_cli_args(parser := argparse.ArgumentParser())
    assert rewritten("policy") == ("folder", None) and rewritten("eagle") == ("eagle", "auto")
