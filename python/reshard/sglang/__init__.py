"""Lets `reshard follow` drive an SGLang 1.0 server, which finds this package through an entry point.

RESHARD_SGLANG=1 sglang serve --model-path MODEL
"""

import os

__all__ = ["register"]

VARIABLE = "RESHARD_SGLANG"


def register() -> None:
    """SGLang calls this in each of its processes. A server without `RESHARD_SGLANG=1` stays as it is."""
    if os.environ.get(VARIABLE, "") in ("", "0"):
        return
    from sglang.srt.managers.io_struct import hook_custom_types
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    from . import _calls, _labels, _pauses, _scheduler, _serving

    hook_custom_types(_calls.ReshardCall, _calls.ReshardReports)
    for method, hook, kind in (
        ("scheduler.Scheduler.init_request_dispatcher", _scheduler.attach, HookType.AFTER),
        ("scheduler.Scheduler._process_input_request", _scheduler.notice, HookType.BEFORE),
        ("tokenizer_manager.TokenizerManager.init_communicators", _serving.attach, HookType.AFTER),
        ("scheduler_components.pause_state.PauseState.take_inputs", _pauses.add_requests, HookType.BEFORE),
        ("scheduler.Scheduler.pause_generation", _pauses.pause, HookType.AROUND),
        ("scheduler.Scheduler.continue_generation", _pauses.resume, HookType.AROUND),
        (
            "scheduler_components.output_streamer._GenerationStreamAccumulator.accept",
            _labels.label_chunk,
            HookType.AFTER,
        ),
        (
            "scheduler_components.output_sender.SenderWrapper.send_output",
            _labels.label_embeddings,
            HookType.BEFORE,
        ),
        ("tokenizer_manager.TokenizerManager._handle_batch_output", _labels.hand_out, HookType.AROUND),
        ("tokenizer_manager.TokenizerManager.config_value", _labels.setting, HookType.AFTER),
    ):
        HookRegistry.register(f"sglang.srt.managers.{method}", hook, kind)
