"""One command starts a vLLM that has no files, and keeps it current."""

import pytest

from . import starting
from .server import serving


def test_a_server_starts_from_the_store_and_follows_by_itself(store, model, tmp_path, monkeypatch, capfd):
    starting.check(serving, store, model, tmp_path, monkeypatch, capfd, "--tensor-parallel-size=2")


@pytest.mark.parametrize("flag", ["--speculative-config.model", "--spec-model"])
def test_only_a_draft_that_versions_fill_starts_as_a_dummy(flag, monkeypatch):
    from vllm.config import LoadConfig
    from vllm.entrypoints.cli.serve import make_arg_parser
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    from reshard.vllm import _starting

    def rewritten(draft: str) -> dict:
        _starting._rewrite(args := parser.parse_args(["policy", f"{flag}={draft}"]))
        return args.speculative_config

    monkeypatch.setattr(_starting.starting, "start", lambda *_, **__: "folder")
    parser = make_arg_parser(FlexibleArgumentParser())
    assert rewritten("policy") == {"model": "folder"}
    assert LoadConfig(**rewritten("eagle")["draft_load_config"]).load_format == "auto"
