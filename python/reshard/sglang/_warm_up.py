"""Finding what SGLang's model derives from its weights before its graphs are captured."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

import torch

from reshard._engines.live.derived import Derived
from reshard._engines.live.tape import leaves

from ._fit import logger

#: `watched` goes around this method.
CAPTURING = "sglang.srt.model_executor.model_runner.ModelRunner.init_cuda_graphs"
_DERIVED = "_reshard_derived"


def watched(capture: Callable[..., None], runner: Any, *arguments: Any, **keywords: Any) -> None:
    """Each size of batch gets one more forward pass, which is followed, before SGLang's own.

    That one is eager and its result is dropped, so all that SGLang compiles or captures stays as it would be.
    """
    model, derived = runner.model, Derived(runner.model)
    theirs, own = model.forward, vars(model).get("forward")
    sizes: set[object] | None = set()

    @functools.wraps(theirs)
    def forward(*given: Any, **named: Any) -> Any:
        if not torch.compiler.is_compiling() and sizes is not None and not _is_capturing():
            size = tuple(it.shape for it in leaves((given, named), torch.Tensor))
            if size not in sizes:
                sizes.add(size)
                _follow(derived, functools.partial(theirs, *given, **named))
        return theirs(*given, **named)

    vars(model)["forward"] = forward
    try:
        capture(runner, *arguments, **keywords)
    finally:
        sizes = None
        if vars(model).get("forward") is forward:
            del vars(model)["forward"]
            vars(model).update({"forward": own} if own else {})
    derived.settle()
    vars(runner).setdefault(_DERIVED, []).append(derived)


def renew(runner: Any) -> None:
    """For after each load."""
    for it in vars(runner).get(_DERIVED, ()):
        it.renew()


def _follow(derived: Derived, forward: Callable[[], object]) -> None:
    try:
        with torch.compiler.set_stance("force_eager"), derived:
            forward()
    except Exception:
        logger.exception("reshard can't tell what the model derives from its weights as it warms up")


def _is_capturing() -> bool:
    return torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()  # type: ignore[no-untyped-call]
