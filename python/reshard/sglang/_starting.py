"""`sglang serve --model-path MODEL --load-format reshard`, where MODEL is a name in the store."""

from __future__ import annotations

from typing import Any

import requests
from sglang.srt.arg_groups.model_path_hook import load_format_forced_by_path
from sglang.srt.server_args import ServerArgs, add_load_format_choices

from reshard._engines import starting

#: With these a server has no plain HTTP address.
UNFOLLOWABLE = ("ssl_certfile", "grpc_mode")


def extend_command() -> None:
    add_load_format_choices([starting.FORMAT])
    theirs = ServerArgs.from_cli_args.__func__

    def ours(kind: type[Any], args: Any) -> Any:
        if args.load_format == starting.FORMAT:
            _rewrite(args)
        return theirs(kind, args)

    ServerArgs.from_cli_args = classmethod(ours)


def _rewrite(args: Any) -> None:
    if option := next((it for it in UNFOLLOWABLE if getattr(args, it, None)), None):
        raise starting.refuse(f"--{option.replace('_', '-')}")
    model, extra = args.model_path, args.model_loader_extra_config
    needs_tokenizer = not (args.tokenizer_path or args.skip_tokenizer_init)
    args.model_path = starting.start(
        model, extra, args.host, args.port, follows=not args.node_rank, needs_tokenizer=needs_tokenizer
    )
    args.served_model_name = args.served_model_name or model
    args.load_format, args.model_loader_extra_config = "dummy", "{}"
    # A draft would start as a dummy too, and no version fills one from another checkpoint.
    if (draft := args.speculative_draft_model_path) == model:
        args.speculative_draft_model_path = args.model_path
    elif draft and args.speculative_draft_load_format is None:
        args.speculative_draft_load_format = load_format_forced_by_path(draft) or "auto"
    # That warm-up doesn't use `requests`, so it would be refused like any call before the first version.
    args.skip_server_warmup |= args.disaggregation_mode != "null"


class OwnCalls:
    """It stands for `requests` in the module of the HTTP server."""

    def __getattr__(self, name: str) -> Any:
        return getattr(requests, name)

    def post(self, url: str, *, headers: dict[str, str] | None = None, **options: Any) -> Any:
        return requests.post(url, headers={**(headers or {}), starting.OWN_CALL: "1"}, **options)
