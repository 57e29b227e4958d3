"""A LoRA's version as the folder that PEFT would save, for an engine's own loader of adapters.

An engine drops adapters from memory and loads them again in mid-step, when it must not wait for the cluster,
and when the version may be gone. So each is kept in files. They have no names, and go with the process.
"""

from __future__ import annotations

import contextlib
import json
import re
import tempfile
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import safetensors.torch
import torch

from reshard import Full, Info, InvalidArgument, Shard, Store
from reshard._closing import Closing
from reshard._files import FILE_PREFIX
from reshard._info import file_size
from reshard._torch.streams.weights import _room

from .adapters import BASE_CONFIG, ONE_CONFIG, _computed_with
from .digests import BASE_DIGESTS

SCHEME = "reshard:"
WEIGHTS = "adapter_model.safetensors"
#: PEFT writes this whether or not the kind of LoRA that uses it is on.
UNUSED_SETTINGS = ("qalora_group_size",)


def is_version(path: str) -> bool:
    return path.startswith(SCHEME)


def version_at(path: str) -> tuple[str, int]:
    """The model and the number. Ranks don't confer, and caches go by the path, so it can't be a pin."""
    if not (parts := re.fullmatch(rf"{SCHEME}(?!//)(.+)@([0-9]+)", path)):
        raise InvalidArgument(f"an adapter's path must be {SCHEME}MODEL@NUMBER, such as {SCHEME}tutor@7")
    return parts[1], int(parts[2])


def config_size(info: Info) -> int | None:
    """That of the adapter's config, if the version is an adapter with no base model."""
    sizes: dict[str, int] = getattr(info.tensors, "file_sizes", {})
    return sizes.get(FILE_PREFIX + ONE_CONFIG)


class AdapterFiles(Closing):
    """Making one reads the version at `path`."""

    def __init__(self, store: Store, path: str, timeout: float | None) -> None:
        self.path = path
        self.info, configs, tensors = _read(store, *version_at(path), timeout)
        config, self.base_config = configs[ONE_CONFIG], configs.get(BASE_CONFIG)
        self.base_digests = configs.get(BASE_DIGESTS)
        try:
            self._settings = dict(json.loads(config))
        except (TypeError, ValueError) as error:
            raise InvalidArgument(f"{ONE_CONFIG} of {path} is no adapter's config: {error}") from error
        contents = {ONE_CONFIG: config, WEIGHTS: safetensors.torch.save(tensors)}
        try:
            with contextlib.ExitStack() as stack:
                self._files = {name: stack.enter_context(tempfile.TemporaryFile()) for name in contents}
                for name, file in self._files.items():
                    file.write(contents[name])
                    file.flush()
                self._closing = stack.pop_all()
        except OSError as error:
            raise Full(f"adapter {path} can't be kept in {tempfile.gettempdir()}: {error}") from error

    def check_settings(self, understood: Collection[str]) -> None:
        """Refuse a config with a setting that changes the outputs, and that the engine would pass over."""
        settings = _computed_with(self._settings, has_base=False)
        for name, value in ({"peft_type": "LORA"} | settings).items():
            if name not in (*understood, *UNUSED_SETTINGS) and (name, value) != ("peft_type", "LORA"):
                raise InvalidArgument(
                    f"adapter {self.path} has {name}={value!r}, which the engine can't compute with; publish "
                    "with merge_lora=True, and load that as the base model"
                )

    def tensors(self, keep: Callable[[str], bool]) -> Iterator[tuple[str, torch.Tensor]]:
        with self.folder() as folder, safetensors.safe_open(Path(folder, WEIGHTS), "pt") as file:
            yield from ((name, file.get_tensor(name)) for name in filter(keep, file.keys()))

    @contextlib.contextmanager
    def folder(self) -> Iterator[str]:
        """It has the files for the block, and for this process alone."""
        with tempfile.TemporaryDirectory(prefix="reshard-adapter-") as folder:
            for name, file in self._files.items():
                Path(folder, name).symlink_to(f"/proc/self/fd/{file.fileno()}")
            yield folder

    def close(self) -> None:
        self._closing.close()


def _read(
    store: Store, model: str, number: int, timeout: float | None
) -> tuple[Info, dict[str, bytes], dict[str, torch.Tensor]]:
    info = store.info(model, number, timeout=timeout)
    if config_size(info) is None:
        raise InvalidArgument(
            f"version {number} of model {model!r} is no adapter, since it has no {ONE_CONFIG}; publish the "
            'PEFT model with names="checkpoint"'
        )
    configs = {
        name: Shard(FILE_PREFIX + name, torch.empty(size, dtype=torch.uint8, device="cpu"))
        for name in (ONE_CONFIG, BASE_CONFIG, BASE_DIGESTS)
        if (size := file_size(info, name)) is not None
    }
    shards = [_room(it) for it in info.tensors.values()]
    # A reader goes through the host's stager, so the ranks there take one copy from the stores between them.
    with store._unlisted_reader(model, [*configs.values(), *shards], timeout) as reader:
        reader.fetch(number, timeout=timeout)
    contents = {name: it.array.numpy().tobytes() for name, it in configs.items()}
    return info, contents, {it.name: it.array for it in shards}
