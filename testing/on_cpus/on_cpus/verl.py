"""A platform for verl whose devices are CPUs. Ray must be told of as many GPUs as there are to be workers."""

import os
import types

import torch
from verl.plugin.platform.platform_cuda import PlatformCUDA
from verl.plugin.platform.platform_manager import PlatformRegistry

os.environ["VERL_PLATFORM"] = "cpu"
# verl's training engines are registered for GPUs alone, though FSDP2's has nothing of theirs.
os.environ["VERL_ENGINE_DEVICE"], os.environ["VERL_ENGINE_VENDOR"] = "cuda", "nvidia"


class _Devices(types.ModuleType):
    """`torch.cpu`, and zeros in answer to the questions about memory that only `torch.cuda` knows."""

    def __getattr__(self, name):
        if name.startswith("__"):
            raise AttributeError(name)
        if name == "mem_get_info":
            return lambda *_: (0, 0)
        if name == "get_device_name":
            return lambda *_: "CPU"
        return getattr(torch.cpu, name, lambda *_, **__: 0)


@PlatformRegistry.register(platform="cpu")
class Platform(PlatformCUDA):
    device_name = "cpu"
    device_module = _Devices("devices")

    def is_available(self):
        return True

    def current_device(self):
        return "cpu"

    def communication_backend_name(self):
        return "gloo"

    def _nothing(self, *_):
        pass

    set_device = synchronize = set_allocator_settings = empty_cache = _nothing


def _init_process_group(backend=None, *, init=torch.distributed.init_process_group, **options):
    """verl names a back end for CPUs and one for its devices, and torch refuses two for one kind."""
    return init("gloo" if backend == "cpu:gloo,cpu:gloo" else backend, **options)


torch.distributed.init_process_group = _init_process_group
