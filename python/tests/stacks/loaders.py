"""Checkpoints as an engine's own loaders take them, in this process, with no server and no kernel."""

import argparse
import contextlib
import functools
import socket
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch


class Vllm:
    def __init__(self) -> None:
        import vllm.v1.worker.cpu_worker  # noqa: F401 It stands in for the calls of torch that need a GPU.
        from vllm.model_executor.models import registry

        from . import fp8_kernels  # noqa: F401

        registry._run_in_subprocess = lambda inspect: inspect()
        self._has_joined = False

    def load(self, folder: Path) -> torch.nn.Module:
        from vllm.config import VllmConfig, set_current_vllm_config
        from vllm.distributed import init_distributed_environment, initialize_model_parallel
        from vllm.engine.arg_utils import EngineArgs
        from vllm.model_executor.model_loader import get_model_loader
        from vllm.model_executor.model_loader.utils import initialize_model
        from vllm.utils.torch_utils import set_default_torch_dtype

        options = {
            "skip_tokenizer_init": True,
            "enforce_eager": True,
            "max_model_len": 16,
            "enable_prefix_caching": False,
        }
        config = EngineArgs(model=str(folder), dtype="bfloat16", **options).create_engine_config()
        if not self._has_joined:
            # With no model, it makes the groups that any model needs.
            with set_current_vllm_config(VllmConfig()):
                init_distributed_environment(1, 0, f"file://{folder.parent.parent}/meeting", 0, "gloo")
                initialize_model_parallel(1)
            self._has_joined = True
        with set_current_vllm_config(config), set_default_torch_dtype(torch.bfloat16):
            model = initialize_model(config)
            get_model_loader(config.load_config).load_weights(model, config.model_config)
        return model


class Sglang:
    def __init__(self) -> None:
        from sglang.srt.layers.quantization.compressed_tensors.compressed_tensors import (
            CompressedTensorsConfig,
        )
        from sglang.srt.platforms import current_platform

        mock.patch.object(CompressedTensorsConfig, "_check_scheme_supported").start()
        mock.patch.object(type(current_platform), "get_device", return_value="cpu").start()
        self._has_joined = False

    def load(self, folder: Path, is_draft: bool = False) -> torch.nn.Module:
        from sglang.benchmark import model_batch as their
        from sglang.srt.configs.device_config import DeviceConfig
        from sglang.srt.configs.load_config import LoadConfig
        from sglang.srt.model_loader import get_model
        from sglang.srt.model_loader.loader import DefaultModelLoader

        their.ServerArgs.add_cli_args(parser := argparse.ArgumentParser())
        words = [f"--model-path={folder}", "--device=cpu", "--dtype=bfloat16", "--context-length=16"]
        words += ["--attention-backend=triton", "--disable-radix-cache", "--disable-custom-all-reduce"]
        arguments = their.ServerArgs.from_cli_args(parser.parse_args([*words, "--skip-tokenizer-init"]))
        arguments.resolve_once()
        ranks = their.SpawnRanks(world_rank=their.spawn_world_rank(arguments, tp_rank=0, pp_rank=0), gpu_id=0)
        their.publish(arguments, role="scheduler", ranks=ranks)
        their._init_process_global_configs()
        self.config = their.ModelConfig.from_server_args(arguments, is_draft_model=is_draft)
        if not self._has_joined:
            their.bootstrap.init_parallel_runtime(server_args=arguments, device="cpu", dist_port=_free_port())
            self._has_joined = True
        their.bootstrap.init_layer_runtime(model_config=self.config)
        self._role = role = their.ModelRole.DRAFT if is_draft else their.ModelRole.TARGET
        self._configs = (self._configs if is_draft else {}) | {role: self.config}
        their.install_model_execution_configs(their.resolve_model_execution_configs(self._configs))
        with their.model_role_scope(role), mock.patch.object(DefaultModelLoader, "postprocess_weights"):
            return get_model(
                model_config=self.config,
                load_config=LoadConfig(_format_of(folder)),
                device_config=DeviceConfig("cpu"),
            )

    def runner(self, folder: Path, is_draft: bool = False) -> SimpleNamespace:
        """What the connector uses of SGLang's `ModelRunner`. A draft comes after its target."""
        from sglang.benchmark import model_batch as their
        from sglang.srt.model_loader.loader import DefaultModelLoader as Loader

        model, device = self.load(folder, is_draft), torch.device("cpu")
        scope = functools.partial(their.model_role_scope, self._role)

        def run(step) -> None:
            with scope():
                step(model, device)

        updater = SimpleNamespace(
            begin_weight_update=lambda: run(Loader.restore_weights_before_loading),
            end_weight_update=lambda run_post_load: run(Loader.postprocess_weights),
            weight_scope=scope,
            load_rejection=lambda _: None,
        )
        settings = {
            "model_config": self.config,
            "load_config": SimpleNamespace(load_format=_format_of(folder)),
        }
        return SimpleNamespace(model=model, weight_updater=updater, device="cpu", **settings)


def _format_of(folder: Path) -> str:
    return "auto" if any(folder.glob("*.safetensors")) else "dummy"


def _free_port() -> int:
    with contextlib.closing(socket.create_server(("127.0.0.1", 0))) as server:
        return server.getsockname()[1]
