"""Lets `reshard follow` drive an SGLang 1.0 server, which finds this package through an entry point.

RESHARD_SGLANG=1 sglang serve --model-path MODEL
"""

import os
from collections.abc import Callable

__all__ = ["register"]

VARIABLE = "RESHARD_SGLANG"


def register() -> None:
    """SGLang calls this in each of its processes. A server without `RESHARD_SGLANG=1` stays as it is."""
    if os.environ.get(VARIABLE, "") in ("", "0"):
        return
    from sglang.srt.managers.io_struct import hook_custom_types
    from sglang.srt.plugins.hook_registry import HookRegistry, HookType

    from . import (
        _calls,
        _constants,
        _labels,
        _openai,
        _pauses,
        _prefills,
        _running,
        _scheduler,
        _serving,
        _starting,
        _transposed,
        _warm_up,
    )

    _starting.extend_command()
    hook_custom_types(_calls.ReshardCall, _calls.ReshardReports)
    HookRegistry.register(_transposed.PROCESSING, _transposed.keep, HookType.AROUND)
    HookRegistry.register(_constants.DUMMY_START, _constants.save, HookType.BEFORE)
    HookRegistry.register(_warm_up.CAPTURING, _warm_up.watched, HookType.AROUND)
    HookRegistry.register(_prefills.SENDING, _prefills.send, HookType.AFTER)
    HookRegistry.register(_prefills.RECEIVING, _prefills.receive, HookType.AROUND)
    hook: Callable[..., object]
    for method, hook, kind in (
        ("scheduler.Scheduler.init_request_dispatcher", _scheduler.attach, HookType.AFTER),
        ("scheduler.Scheduler._process_input_request", _scheduler.notice, HookType.BEFORE),
        ("tokenizer_manager.TokenizerManager.init_communicators", _serving.attach, HookType.AFTER),
        ("scheduler_components.pause_state.PauseState.take_inputs", _pauses.add_requests, HookType.BEFORE),
        ("scheduler.Scheduler.pause_generation", _pauses.pause, HookType.AROUND),
        ("scheduler.Scheduler._pp_microbatches_drained", _pauses.is_drained, HookType.AFTER),
        ("scheduler.Scheduler._retract_batches", _running.count_dropped, HookType.AROUND),
        ("scheduler.Scheduler.continue_generation", _pauses.resume, HookType.AROUND),
        ("scheduler.Scheduler._maybe_namespace_elastic_radix_cache", _running.name_weights, HookType.AFTER),
        ("scheduler.Scheduler._get_new_batch_prefill_raw", _running.admit, HookType.AROUND),
        ("scheduler.Scheduler.process_batch_result", _running.take_once, HookType.AROUND),
        (
            "scheduler_components.output_streamer._GenerationStreamAccumulator.accept",
            _labels.label_chunk,
            HookType.AFTER,
        ),
        (
            "scheduler_components.output_sender.SenderWrapper.send_output",
            _labels.tag_output,
            HookType.BEFORE,
        ),
        ("tokenizer_manager.TokenizerManager._handle_batch_output", _labels.hand_out, HookType.AROUND),
        ("tokenizer_manager.TokenizerManager.config_value", _labels.setting, HookType.AFTER),
        ("tokenizer_manager.TokenizerManager.generate_request", _openai.watch, HookType.AFTER),
    ):
        HookRegistry.register(f"sglang.srt.managers.{method}", hook, kind)
    completions, chat = "completions.OpenAIServingCompletion", "chat.OpenAIServingChat"
    for method, hook, kind in (
        (f"{completions}._build_completion_response", _openai.label_answer, HookType.AFTER),
        (f"{completions}._generate_completion_stream", _openai.label_stream, HookType.AROUND),
        (f"{chat}._build_chat_response", _openai.label_answer, HookType.AFTER),
        (f"{chat}._generate_chat_stream", _openai.label_stream, HookType.AROUND),
        (
            "embedding.OpenAIServingEmbedding._build_embedding_response",
            _openai.label_embeddings,
            HookType.AFTER,
        ),
    ):
        HookRegistry.register(f"sglang.srt.entrypoints.openai.serving_{method}", hook, kind)
