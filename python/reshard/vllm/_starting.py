"""`vllm serve MODEL --load-format reshard`, where MODEL is a name in the store."""

from __future__ import annotations

import functools
import sys
from typing import Any

from vllm.config import WeightTransferConfig

from reshard._engines import starting

from ._patch import names_reshard

FOLLOWED = "reshard.vllm.Followed"
#: With these a server has no one plain HTTP address.
UNFOLLOWABLE = ("uds", "ssl_certfile", "grpc", "data_parallel_multi_port_external_lb")


@functools.cache
def extend_command() -> None:
    """vLLM's command loads its plugins while it makes its parser."""
    if (serve := sys.modules.get("vllm.entrypoints.cli.serve")) is None:
        return
    theirs = serve.ServeSubcommand.validate

    @functools.wraps(theirs)
    def ours(command: Any, args: Any) -> None:
        if args.load_format == starting.FORMAT:
            _rewrite(args)
        theirs(command, args)

    serve.ServeSubcommand.validate = ours


def _rewrite(args: Any) -> None:
    if option := next((it for it in UNFOLLOWABLE if getattr(args, it, None)), None):
        raise starting.refuse(f"--{option.replace('_', '-')}")
    if args.weight_transfer_config is not None and not names_reshard(args):
        raise SystemExit(
            f"--load-format {starting.FORMAT} needs no other --weight-transfer-config; drop that"
        )
    model, follows = args.model_tag or args.model, not args.headless and args.api_server_count != 0
    needs_tokenizer = not (args.tokenizer or args.skip_tokenizer_init)
    folder = starting.start(
        model,
        args.model_loader_extra_config,
        args.host,
        args.port,
        follows=follows,
        needs_tokenizer=needs_tokenizer,
    )
    args.model = args.model_tag = folder
    args.served_model_name = args.served_model_name or [model]
    args.load_format, args.model_loader_extra_config = "dummy", {}
    args.weight_transfer_config = args.weight_transfer_config or WeightTransferConfig(backend="reshard")
    args.middleware = list(dict.fromkeys([*args.middleware, FOLLOWED]))
    _rewrite_draft(args, model)


def _rewrite_draft(args: Any, model: str) -> None:
    """A draft would start as a dummy too, and no version fills one from another checkpoint."""
    spec = {key.replace("-", "_"): it for key, it in (args.speculative_config or {}).items()}
    if (draft := args.spec_model or spec.get("model")) == model:
        args.spec_model, args.speculative_config = None, spec | {"model": args.model}
    elif draft:
        args.speculative_config = {"draft_load_config": {"download_dir": args.download_dir}} | spec
