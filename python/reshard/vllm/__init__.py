"""A weight-transfer back end named "reshard" for vLLM 0.34 to 0.36, which finds it through an entry point.

The workers' side is in `reshard.vllm.engine`, and the trainer's in `reshard.vllm.trainer`.
"""

from ._serving import Followed, extend_server

__all__ = ["Followed", "register"]


def register() -> None:
    """vLLM calls this in each of its processes, perhaps more than once."""
    try:
        from vllm.distributed.weight_transfer.factory import WeightTransferEngineFactory
    except ModuleNotFoundError:
        # An older vLLM has no weight transfer, and must still start with reshard installed.
        return
    if "reshard" not in WeightTransferEngineFactory._registry:
        WeightTransferEngineFactory.register_engine("reshard", "reshard.vllm.engine", "Engine")
    from ._adapter_calls import extend_adapter_calls
    from ._cache_scales import extend_dummy_loader
    from ._core import extend_core
    from ._starting import extend_command

    extend_adapter_calls()
    extend_command()
    extend_core()
    extend_dummy_loader()
    extend_server()
