"""Versions of LoRA adapters in a worker's slots. vLLM's own calls take `reshard:MODEL@NUMBER` as the path."""

from __future__ import annotations

import copy
import dataclasses
from typing import Any

from vllm.lora.peft_helper import PEFTHelper

import reshard
from reshard._engines.errand import Steps, aside
from reshard._engines.fingerprint import fingerprint_of
from reshard._torch.peft.adapter_files import AdapterFiles, is_version

from ._adapter_fit import check_adapter
from ._ranks import of_all_ranks, on_all_ranks
from ._served_base import fits_any


class Adapters:
    """Those of one worker. `manager` is its LoRA manager, which loads through this from now on."""

    def __init__(self, manager: Any, engine: Any) -> None:
        self._manager, self._engine = manager, engine
        #: By vLLM's id.
        self._kept: dict[int, AdapterFiles] = {}
        #: The base's `changes` when each of those was last compared with it.
        self._compared_at: dict[int, int] = {}
        #: Those that wait for other data-parallel engines, by id and path, each with vLLM's form of it.
        self._prepared: dict[tuple[int, str], tuple[AdapterFiles, Any]] = {}
        self._staged: AdapterFiles | None = None
        #: vLLM's form of the staged one. The engine doesn't serve while that is made, so it is made once.
        self._loaded: Any = None
        self._load_folder, manager._load_adapter = manager._load_adapter, self._load

    def fetching(self, request: Any) -> Steps[None]:
        """All that `add` needs of the cluster."""
        number, path = request.lora_int_id, request.lora_path
        self._staged = kept = self._kept.get(number)
        if prepared := self._prepared.get((number, path)):
            self._staged = prepared[0]
        elif request.load_inplace or not (kept or number in self._manager.list_adapters()):
            self._staged = yield from aside(lambda: self._fetch(path))
        elif kept is None or kept.path != path:
            raise reshard.Conflict(f"another adapter has the id {number}; give a new id, or load_inplace")
        if self._staged is not None and (base := self._engine.base).must_read_for(self._staged):
            yield from aside(lambda: base.read(self._engine.cluster()[1]))

    def add(self, request: Any) -> bool:
        """Put the version in a slot on all ranks, or else leave each with the adapters that it had."""
        number = request.lora_int_id
        old = self._kept.get(number)
        try:
            files, self._loaded = self._check(request)
            self._prepared.pop((number, request.lora_path), None)
            self._replace(request, old, files)
            self._compared_at[number] = self._engine.base.changes
            return True
        finally:
            self._close_unused(old, self._staged)
            self._staged = self._loaded = None

    def prepare(self, request: Any) -> None:
        """Fetch and check the version, and keep it for `add`, which then needs nothing of the cluster."""
        try:
            self._prepared[request.lora_int_id, request.lora_path] = self._check(request)
        finally:
            self._close_unused(self._staged)
            self._staged = None

    def unprepare(self, request: Any) -> None:
        if prepared := self._prepared.pop((request.lora_int_id, request.lora_path), None):
            self._close_unused(prepared[0])

    def forget(self, number: int) -> None:
        self._compared_at.pop(number, None)
        self._close_unused(self._kept.pop(number, None))

    def fitting(self) -> list[int]:
        """The ids of those that need no comparison with the present base."""
        now = self._engine.base.changes
        return [it for it, files in self._kept.items() if self._compared_at.get(it) == now or fits_any(files)]

    def _check(self, request: Any) -> tuple[AdapterFiles, Any]:
        loaded, unplaced = None, set[str]()
        with on_all_ranks():
            self._engine._run(self.fetching(request))
            assert self._staged is not None
            # Of one that is in its slot, only the base may have changed.
            if self._staged is not self._kept.get(request.lora_int_id):
                self._staged.check_settings([it.name for it in dataclasses.fields(PEFTHelper)])
                prepared = self._prepared.get((request.lora_int_id, request.lora_path))
                loaded = prepared[1] if prepared else self._from(self._staged, request)
                unplaced = check_adapter(self._manager._adapter_manager, loaded, self._staged)
        if nowhere := set.intersection(*of_all_ranks(unplaced)):
            raise reshard.InvalidArgument(f"the engine has no layer that takes a LoRA for {min(nowhere)!r}")
        with on_all_ranks():
            if self._staged.base_config:
                self._engine._settings.check_base(self._staged.base_config, self._staged.path)
        self._engine.base.check(self._staged)
        return self._staged, loaded

    def _close_unused(self, *candidates: AdapterFiles | None) -> None:
        used = [*self._kept.values(), *(files for files, _ in self._prepared.values())]
        for files in candidates:
            if files is not None and files not in used:
                files.close()

    def _replace(self, request: Any, old: AdapterFiles | None, new: AdapterFiles) -> None:
        self._kept[request.lora_int_id] = new
        try:
            with on_all_ranks():
                self._manager.add_adapter(request)
        except BaseException:
            # vLLM loads the old one again for its next request.
            self._manager.remove_adapter(request.lora_int_id)
            del self._kept[request.lora_int_id]
            self._kept.update({request.lora_int_id: old} if old else {})
            raise

    def _fetch(self, path: str) -> AdapterFiles:
        url, timeout = self._engine.cluster()
        with reshard.connect(url) as store:
            return AdapterFiles(store, path, timeout)

    def _load(self, request: Any) -> Any:
        if not is_version(request.lora_path):
            return self._load_folder(request)
        if self._loaded is not None and self._loaded.id == request.lora_int_id:
            return self._loaded
        # Only a request for an adapter that was removed finds none.
        if request.lora_int_id not in self._kept:
            self._kept[request.lora_int_id] = self._fetch(request.lora_path)
        return self._from(self._kept[request.lora_int_id], request)

    def _from(self, files: AdapterFiles, request: Any) -> Any:
        request = copy.copy(request)
        with files.folder() as request.lora_path:
            return self._load_folder(request)


def staged_fingerprint(worker: Any) -> str | None:
    """That of the version which the worker is about to add, if an errand has fetched it."""
    adapters: Adapters | None = vars(worker).get("_reshard_adapters")
    return fingerprint_of(adapters._staged.info) if adapters and adapters._staged else None


def adapters_of(worker: Any) -> Adapters:
    if worker.vllm_config.lora_config is None:
        raise reshard.InvalidArgument("the engine has no slots for adapters; start vLLM with --enable-lora")
    if "_reshard_adapters" not in vars(worker):
        worker._reshard_adapters = Adapters(worker.model_runner.lora_manager, worker.weight_transfer_engine)
    adapters: Adapters = worker._reshard_adapters
    return adapters
