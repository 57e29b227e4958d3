"""From Megatron's ranks to a store, which must then have what Bridge's own gathered export gives."""

import contextlib
import dataclasses
import functools
import multiprocessing
import os
import re
import sys
import weakref
from types import SimpleNamespace
from unittest import mock

import pytest
import safetensors.torch
import torch
import torch.distributed as dist
import transformers
from tiny_models import AutoBridge, bridge_of, build, build_wrapped, config_of, exported, parallel, randomise
from torch.distributed.tensor.debug import CommDebugMode
from torch_sync.ranks import Ranks, same_bits

import reshard
import reshard.megatron
from reshard.megatron._export import CONVERSION
from reshard.megatron._settings import check_settings
from reshard.torch import Publisher, Subscriber, iter_weights
from reshard.verl._megatron import shards_of

multiprocessing.set_forkserver_preload(["tiny_models", "reshard.megatron", __name__])

INTERLEAVED = {"moe_mlp_glu_interleave_size": 4}
#: Layouts, dtypes, and noise that only training has.
NOT_TRIED = re.compile(
    r".*(parallel|remat)_size|.*_shards|use_cpu_initialization|bf16|fp16"
    r"|moe_router_force_.*|moe_input_jitter_eps|moe_expert_capacity_factor"
)


@pytest.fixture(scope="module")
def ranks(cluster, tmp_path_factory):
    ranks = Ranks(cluster.url, tmp_path_factory.mktemp("ranks"))
    yield ranks
    ranks.stop()


def assert_stored(store, model: str, expected: dict) -> None:
    if dist.get_rank() == 0:
        found = dict(iter_weights(store, model))
        assert found.keys() == expected.keys()
        assert [name for name, it in found.items() if not same_bits(it, expected[name])] == []
    dist.barrier()


def publishes_the_export(store, model: str, bridge, chunks: list) -> None:
    # The source is made of parameters that are all zeros or ones, or differ among replicas.
    source = reshard.megatron.source(chunks, bridge)
    with Publisher(store, model, source) as publisher:
        for step in (1, 2):
            randomise(bridge, chunks, step)
            with CommDebugMode() as collectives:
                publisher.publish(step=step).wait()
            assert collectives.get_total_counts() == 0
            assert_stored(store, model, exported(bridge, chunks))


def in_layout(store, model: str, sizes: dict, cases: list) -> None:
    with parallel(**sizes):
        for at, (family, changes, settings) in enumerate(cases):
            bridge = bridge_of(family, **changes)
            publishes_the_export(store, f"{model}-{at}", bridge, build(bridge, **settings))


MIXTURES = ["DeepseekV3", "Glm4Moe", "Qwen3Next", "Qwen3Moe"]
TIED = {"tie_word_embeddings": True}


@pytest.mark.parametrize(
    ("sizes", "cases"),
    [
        ({"tp": 2, "pp": 2, "vp": 2, "ep": 2, "etp": 2}, [(it, {}, INTERLEAVED) for it in MIXTURES]),
        ({"tp": 2, "pp": 2, "ep": 4}, [(it, {}, {}) for it in MIXTURES] + [("Glm4Moe", TIED, {})]),
        ({"ep": 8}, [("DeepseekV3", {}, INTERLEAVED), ("Qwen3Moe", {}, {"moe_grouped_gemm": False})]),
        ({"tp": 2, "pp": 2, "vp": 2}, [("Llama", {}, {}), ("Llama", TIED, {})]),
        # Heads that share keys straddle ranks, and most ranks have only the vocabulary's padding.
        ({"tp": 8}, [("Llama", {}, {}), ("Qwen2", TIED, {})]),
    ],
    ids=lambda it: str(it) if isinstance(it, dict) else "",
)
def test_a_version_is_bridges_export(ranks, model, sizes, cases):
    ranks.run(in_layout, model, sizes, cases)


def from_builders(store, model: str) -> None:
    with parallel(tp=2, pp=2, ep=2):
        for family in ("Qwen3Next", "GptOss"):
            bridge = bridge_of(family)
            publishes_the_export(store, f"{model}-{family.lower()}", bridge, build_wrapped(bridge))


def test_wrapped_models_from_bridges_builders_are_published(ranks, model):
    """GPT-OSS has experts that are stacked, transposed and interleaved in its checkpoint."""
    ranks.run(from_builders, model)


@torch.no_grad()
def compare_logits(store, model: str) -> None:
    tokens = torch.arange(1, 17)[None] * 5
    with parallel(tp=2, ep=2):
        for family in MIXTURES:
            bridge, name = bridge_of(family, dtype="float32"), f"{model}-{family.lower()}"
            (chunk,) = build(bridge)
            # Megatron refuses this in f32 for its fused kernels' sake, and computes with it all the same.
            vars(chunk.config).update(INTERLEAVED)
            randomise(bridge, [chunk], 1)
            with Publisher(store, name, reshard.megatron.source(chunk, bridge)) as publisher:
                publisher.publish(step=1).wait()
            chunk.mtp_process, chunk.config.mtp_num_layers = False, None
            trained = chunk(tokens, torch.arange(16)[None], None, runtime_gather_output=True)[..., :100]
            if dist.get_rank() == 0:
                worker = getattr(transformers, f"{family}ForCausalLM").from_pretrained(
                    None, config=bridge.hf_pretrained, state_dict=dict(iter_weights(store, name))
                )
                torch.testing.assert_close(worker(tokens).logits, trained, rtol=0, atol=1e-5)


def test_transformers_computes_megatrons_logits_with_interleaved_experts(ranks, model):
    """This judge isn't Bridge."""
    ranks.run(compare_logits, model)


def other_values(field: dataclasses.Field, value) -> list:
    kind = str(field.type)
    if field.name == "activation_func":
        return [torch.nn.functional.gelu]
    if "Literal" in kind:
        return [it for it in re.findall(r"'(\w+)'", kind) if it != value]
    if isinstance(value, bool) or (value is None and "bool" in kind):
        return [not value]
    if isinstance(value, float) or (value is None and "float" in kind):
        return [0.3]
    return [2 * (value or 1)] if isinstance(value, int) or (value is None and "int" in kind) else []


@torch.no_grad()
def try_settings(_) -> dict[str, bool]:
    """Whether the logits stay, for those of this rank's share of the settings that are accepted."""

    def run(**settings):
        (chunk,) = build(bridge, **settings)
        check_settings([chunk], bridge)
        randomise(bridge, [chunk], 1)
        shapes = {name: it.shape for name, it in exported(bridge, [chunk]).items()}
        return shapes, chunk(torch.arange(1, 17)[None] * 5, torch.arange(16)[None], None)[..., :100]

    stays = {}
    # Megatron notes some settings in the environment.
    with parallel(), mock.patch.dict(os.environ):
        bridge = bridge_of("Glm4Moe", dtype="float32", num_hidden_layers=2, num_nextn_predict_layers=0)
        provider, (shapes, logits) = bridge.to_megatron_provider(load_weights=False), run()
        fields = [it for it in dataclasses.fields(provider) if not NOT_TRIED.fullmatch(it.name)]
        for field in fields[dist.get_rank() :: dist.get_world_size()]:
            for value in other_values(field, getattr(provider, field.name)):
                # Megatron itself refuses many, and others need CUDA. Readers refuse other shapes.
                with contextlib.suppress(Exception):
                    if (found := run(**{field.name: value}))[0] == shapes:
                        stays[f"{field.name}={value}"] = torch.allclose(found[1], logits, rtol=0, atol=2e-5)
    return stays


def test_no_setting_that_is_accepted_changes_what_the_weights_compute(ranks):
    stays = {setting: it for share in ranks.run(try_settings) for setting, it in share.items()}
    assert len(stays) > 200
    assert [setting for setting, it in stays.items() if not it] == []


def from_checkpoints(store, model: str, folder) -> None:
    with parallel(tp=2, pp=2, ep=2, etp=2):
        for family in ("Glm4Moe", "DeepseekV3"):
            bridge = bridge_of(family)
            tensors = exported(bridge, chunks := build(bridge))
            if family == "Glm4Moe":
                tensors = {name: it for name, it in tensors.items() if ".experts." not in name}
                for layer in range(1, 5):
                    tensors[f"model.layers.{layer}.mlp.experts.gate_up_proj"] = torch.zeros(8, 64, 32)
                    tensors[f"model.layers.{layer}.mlp.experts.down_proj"] = torch.zeros(8, 32, 32)
            else:
                tensors["model.layers.4.embed_tokens.weight"] = torch.zeros(100, 32)
                tensors["model.layers.4.shared_head.head.weight"] = torch.zeros(100, 32)
                tensors["model.layers.2.self_attn.rotary_emb.inv_freq"] = torch.arange(4.0)
            if dist.get_rank() == 0:
                config_of(family).save_pretrained(folder / family)
                safetensors.torch.save_file(tensors, folder / family / "model.safetensors")
            dist.barrier()
            bridge, name = AutoBridge.from_hf_pretrained(folder / family), f"{model}-{family.lower()}"
            publishes_the_export(store, name, bridge, chunks)
            assert exported(bridge, chunks).keys() == tensors.keys()


def test_a_checkpoints_stacked_experts_and_further_names_are_published(ranks, model, tmp_path):
    ranks.run(from_checkpoints, model, tmp_path)


def quantise(store, model: str) -> None:
    with parallel(tp=2, ep=2, etp=2):
        bridge = bridge_of("Qwen3Next")
        randomise(bridge, chunks := build(bridge, **INTERLEAVED), 1)
        for name, source in {
            "a": exported(bridge, chunks),
            "b": reshard.megatron.source(chunks, bridge),
        }.items():
            with Publisher(store, model + name, source, quantize="fp8-channel") as publisher:
                publisher.publish(step=1).wait()
        expected = dict(iter_weights(store, model + "a"))
        assert torch.float8_e4m3fn in {it.dtype for it in expected.values()}
        assert_stored(store, model + "b", expected)


def test_it_is_quantised_as_the_export_is(ranks, model):
    ranks.run(quantise, model)


def offload(store, model: str) -> None:
    with parallel(tp=2, ep=2):
        bridge = bridge_of("Qwen3Next")
        (chunk,) = chunks = build(bridge)
        source = reshard.megatron.source(chunks, bridge)
        with Publisher(store, model, source) as publisher:
            for step in (1, 2):
                old = [weakref.ref(it.untyped_storage()) for it in chunk.parameters()]
                for module in chunk.modules():
                    for key, it in list(module.named_parameters(recurse=False)):
                        new = it.data.clone()
                        if step == 1:
                            it.data = new
                        else:
                            setattr(module, key, torch.nn.Parameter(new))
                            vars(getattr(module, key)).update(vars(it))
                del it
                assert not any(it() is not None for it in old)
                randomise(bridge, chunks, step)
                publisher.publish(step=step).wait()
                assert_stored(store, model, exported(bridge, chunks))
        layer = chunk.decoder.layers[0].self_attention
        for weight in (layer.in_proj.weight, layer.out_norm.weight):
            values = weight.data.clone()
            weight.untyped_storage().resize_(0)
            with pytest.raises(reshard.InvalidArgument, match="storage has been freed"):
                Publisher(store, model, source)
            for data, message in ((values[:0].flatten(), "offloading"), (values.float(), "another shape")):
                weight.data = data
                with pytest.raises(reshard.InvalidArgument, match=message):
                    Publisher(store, model, source)
            weight.data = values
        with pytest.raises(reshard.InvalidArgument, match="can only be published"):
            Subscriber(store, model, source)
        layer.out_norm = torch.nn.Identity()
        with pytest.raises(reshard.InvalidArgument, match="layers was replaced"):
            Publisher(store, model, source)


def test_offloading_frees_the_parameters_and_a_publish_finds_the_new_ones(ranks, model):
    ranks.run(offload, model)


def hooked(bridge, name: str, change):
    """Have Bridge's hook change one tensor."""

    def hook(_, task, converted, __):
        return {key: change(it, task) if key == name else it for key, it in converted.items()}

    return mock.patch.object(type(bridge._model_bridge), "maybe_modify_converted_hf_weight", hook)


def with_hooks(store, model: str) -> None:
    expert, norm = "model.layers.3.mlp.experts.5.up_proj.weight", "model.layers.2.input_layernorm.weight"
    query = "model.layers.0.self_attn.q_proj.weight"

    def by_another(it, task):
        return it[task.megatron_module.layer_norm_weight.argsort(stable=True)]

    def only_for_values(it, _):
        return it.flip(0) if type(it) is torch.Tensor else it

    with parallel(tp=2, ep=2):
        chunks = build(bridge := bridge_of("Qwen3Moe"))
        right = [
            (expert, lambda it, _: torch.cat(it.chunk(2)[::-1]).t()),
            (norm, lambda it, _: it.clamp(-0.1, 0.1).float()),
            (norm, by_another),
        ]
        for at, (name, change) in enumerate(right):
            with hooked(bridge, name, change):
                publishes_the_export(store, f"{model}-{at}", bridge, chunks)
        refused = [
            (expert, lambda it, _: it * 2, r"layers\.3\.mlp\.experts\.linear_fc1\.weight[15].*aten\.mul"),
            (query, lambda it, _: torch.tensor(it.tolist()), r"layers\.0\.self_attention\.linear_qkv"),
            (query, only_for_values, "q_proj.weight' of Bridge's gathered export isn't as it was recorded"),
            (query.replace("0", "2"), only_for_values, r"layers\.2\.self_attn\.q_proj.* as it was recorded"),
        ]
        for name, change, message in refused:
            with hooked(bridge, name, change), pytest.raises(reshard.InvalidArgument, match=message):
                reshard.megatron.source(chunks, bridge)


def test_a_hook_for_one_tensor_is_followed_computed_or_refused(ranks, model):
    ranks.run(with_hooks, model)


def changes(store, model: str) -> None:
    from megatron.core.transformer.module import Float16Module

    with parallel(tp=2):
        bridge = bridge_of("Glm4Moe", num_nextn_predict_layers=0)
        (bare,) = build(bridge)
        randomise(bridge, [wrapped := Float16Module(bare.config, bare)], 1)
        source = reshard.megatron.source(wrapped, bridge)
        with Publisher(store, model, source) as publisher, torch.no_grad():
            publisher.publish(step=0).wait()
            bare.decoder.layers[1].mlp.router._maintain_float32_expert_bias()
            bare.config.no_sync_func = contextlib.nullcontext
            publisher.publish(step=1).wait()
        for change, message in [
            (
                mock.patch.object(bare.config, "layernorm_zero_centered_gamma", True),
                "zero_centered_gamma has changed",
            ),
            (hooked(bridge, "lm_head.weight", lambda it, _: it * 2), "a hook or a function"),
            (
                mock.patch(f"{CONVERSION}param_mapping.split_qkv_weights", lambda: None),
                "a hook or a function",
            ),
        ]:
            with change, pytest.raises(reshard.InvalidArgument, match=message):
                source()
            source()


def test_a_publish_notices_a_changed_setting_or_hook_and_takes_a_routers_own_cast(ranks, model):
    ranks.run(changes, model)


def overlap(store, model: str) -> None:
    from megatron.core.distributed import DistributedDataParallel
    from megatron.core.distributed import DistributedDataParallelConfig as Config
    from megatron.core.transformer.module import Float16Module

    def step() -> None:
        wrapper.zero_grad_buffer()
        wrapper(torch.arange(16)[None], torch.arange(16)[None], None).float().square().mean().backward()
        wrapper.finish_grad_sync()
        # A distributed optimiser changes only its rank's share.
        for buffer in wrapper.buffers:
            buffer.param_data.chunk(dist.get_world_size())[dist.get_rank()].add_(1)

    verl = {"verl.utils.megatron_utils": SimpleNamespace(load_megatron_model_to_gpu=mock.Mock())}
    with parallel(), mock.patch("torch.cuda.current_stream"), pytest.MonkeyPatch.context() as patch:
        for name, module in verl.items():
            patch.setitem(sys.modules, name, module)
        randomise(bridge := bridge_of("Llama"), chunks := build(bridge), 1)
        cast = Float16Module(chunks[0].config, chunks[0])
        source = reshard.megatron.source(chunks, bridge)
        settings = Config(overlap_grad_reduce=True, overlap_param_gather=True, use_distributed_optimizer=True)
        wrapper = DistributedDataParallel(chunks[0].config, settings, cast)
        source()
        step()
        for _ in ("before the gather", "during it"):
            with pytest.raises(reshard.InvalidArgument, match="start_param_sync"):
                source()
            wrapper.start_param_sync(force_sync=_ == "during it")
        source()
        engine = SimpleNamespace(module=[wrapper], bridge=bridge, peft_cls=None, _qat_enabled=False)
        engine.engine_config = SimpleNamespace(strategy="megatron")
        with Publisher(store, model, shards_of(engine, None)) as publisher:
            step()
            publisher.publish(step=1).wait()
        assert_stored(store, model, exported(bridge, chunks))


def test_parameters_that_wait_for_their_gather_are_refused_and_verl_gathers_them(ranks, model):
    ranks.run(overlap, model)


def refusals(_) -> None:
    def refused(message: str, chunks, bridge) -> None:
        with pytest.raises(reshard.InvalidArgument, match=message):
            reshard.megatron.source(chunks, bridge)

    with parallel(pp=2):
        bridge = bridge_of("Llama")
        (chunk,) = build(bridge)
        for setting in ("rotary_interleaved", "layernorm_zero_centered_gamma"):
            with mock.patch.object(chunk.config, setting, True):
                refused(f"has {setting}=True", chunk, bridge)
        for setting, value in (
            ("moe_router_load_balancing_type", "sinkhorn"),
            ("mhc_sinkhorn_iterations", 3),
        ):
            with mock.patch.object(chunk.config, setting, value):
                refused(f"has {setting}={value!r}", chunk, bridge)
        with mock.patch.object(chunk.config, "moe_router_load_balancing_type", ["aux_loss", "seq_aux_loss"]):
            check_settings([chunk], bridge)
        with mock.patch.multiple(chunk.config, dense_grouped_gemm=True, use_transformer_engine_op_fuser=True):
            refused("rows by 32, and Bridge would export them as if by None", chunk, bridge)
        with mock.patch.multiple(chunk.config, **INTERLEAVED):
            with mock.patch.dict(os.environ, USE_ACT_FUSION_FOR_DENSE="1"):
                refused("rows by None, and Bridge would export them as if by 4", chunk, bridge)
            with mock.patch("megatron.bridge.__version__", "0.6.2"):
                refused("other releases export scrambled", chunk, bridge)
        refused("has rotary_base=10000", build_wrapped(bridge), bridge_of("Llama", rope_theta=5e5))
        refused("must be an AutoBridge", chunk, config_of("Llama"))
        refused("must be a model of megatron.core", torch.nn.Linear(2, 2), bridge)
        refused("has num_query_groups=2", chunk, bridge_of("Llama", num_key_value_heads=4))
        for package in ("core", "bridge"):
            # One rank's refusal reaches all, and leaves none in a collective.
            real = sys.modules[f"megatron.{package}"].__version__
            with mock.patch(f"megatron.{package}.__version__", "0.99.0" if dist.get_rank() == 3 else real):
                refused(rf"megatron-{package} .* this is 0\.99\.0", chunk, bridge)
        chunk.decoder.extra = torch.nn.Linear(2, 2)
        refused(r"decoder\.extra\.weight", chunk, bridge)
        chunk.decoder.extra = torch.nn.ModuleDict({"adapter": chunk.decoder.extra})
        refused("is an adapter's", chunk, bridge)
        fork = dataclasses.make_dataclass("Fork", [("swaps", bool, False)], bases=(type(chunk.config),))
        chunk.config.__class__, chunk.config.swaps = fork, True
        refused("has swaps=True", chunk, bridge)


def test_unchecked_releases_settings_and_parameters_are_refused(ranks):
    ranks.run(refusals)


def under_verl(store, model: str) -> None:
    def refusal(message: str):
        return pytest.raises(reshard.InvalidArgument, match=message)

    def load(chunks, **_):
        for parameter in chunks[0].parameters():
            parameter.data = offloaded.pop(parameter, parameter.data)

    utilities = {"verl.utils.megatron_utils": SimpleNamespace(load_megatron_model_to_gpu=load)}
    with parallel(tp=2, ep=2), pytest.MonkeyPatch.context() as patch:
        for name, module in utilities.items():
            patch.setitem(sys.modules, name, module)
        chunks, offloaded = build(bridge := bridge_of("DeepseekV3")), {}
        engine = SimpleNamespace(module=chunks, bridge=bridge, peft_cls=None, _qat_enabled=False)
        engine.engine_config = SimpleNamespace(strategy="megatron")
        with Publisher(store, model, shards_of(engine, None)) as publisher:
            randomise(bridge, chunks, 1)
            expected = exported(bridge, chunks)
            for parameter in chunks[0].parameters():
                offloaded[parameter], parameter.data = parameter.data, parameter.new_empty(0)
            publisher.publish(step=1).wait()
        assert_stored(store, model, expected)
        with hooked(bridge, "lm_head.weight", lambda it, _: it * 2):
            assert shards_of(engine, None) is None
        with mock.patch("megatron.core.__version__", "0.99.0"):
            assert shards_of(engine, None) is None
            # The Bridge that verl pins would scramble these.
            with mock.patch.multiple(chunks[0].config, **INTERLEAVED), refusal("interleave_size=4"):
                shards_of(engine, None)
        chunks[0].config.layernorm_zero_centered_gamma = True
        for release, engine.peft_cls, quantises in (("0.99", None, False), ("0.21.0", "LoRA", True)):
            with mock.patch("megatron.core.__version__", release), refusal("zero_centered"):
                shards_of(engine, None, quantises=quantises)


def test_verl_publishes_shards_and_gathers_only_what_cant_be_recorded(ranks, model):
    """The engine is a stand-in, since verl can't start Megatron on CPUs."""
    ranks.run(under_verl, model)


def count_work(store, model: str) -> list[tuple[int, int]]:
    def lines_of(function) -> int:
        events = []
        sys.settrace(trace := lambda *_: events.append(None) or trace)
        commit = function()
        sys.settrace(None)
        commit.wait()
        return len(events)

    counts = []
    with parallel(tp=2, ep=2):
        for size in (2, 4):
            bridge = bridge_of("Qwen3Moe", num_hidden_layers=size, num_experts=4 * size)
            randomise(bridge, chunks := build(bridge), 1)
            with mock.patch.object(dist, "all_gather", wraps=dist.all_gather) as gather:
                source = reshard.megatron.source(chunks, bridge)
            gathers = sum(type(it.args[1]) in (torch.Tensor, torch.nn.Parameter) for it in gather.mock_calls)
            with Publisher(store, f"{model}-{size}", source) as publisher:
                publisher.publish(step=1).wait()
                counts.append((gathers, lines_of(functools.partial(publisher.publish, step=2))))
    return counts


def test_more_layers_and_experts_take_no_more_gathers_to_open_and_no_more_python_to_publish(ranks, model):
    for small, large in ranks.run(count_work, model):
        assert small == large and min(small) > 0
