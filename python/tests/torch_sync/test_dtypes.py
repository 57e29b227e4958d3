"""Every dtype that both torch and safetensors store, on every way in and out."""

import contextlib
import subprocess
import sys

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file, save, save_file

from reshard._dtypes import FRAMEWORK_NAMES
from reshard.torch import CheckpointReader, CheckpointWriter, Subscriber, iter_weights

from .ranks import NoisePublisher, noise, same_bits

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is", "ignore:.*(experimental|deprecated)")

DTYPES = {name: getattr(torch, theirs) for name, theirs in FRAMEWORK_NAMES.items()}


def one_of_each(seed: int) -> dict[str, torch.Tensor]:
    return {name: noise((3, 5), dtype, seed) for name, dtype in DTYPES.items()}


def assert_same(got, want) -> None:
    assert got.keys() == want.keys()
    assert [name for name in want if not same_bits(got[name], want[name])] == []


def test_safetensors_stores_no_other_dtype_of_torch():
    stored = set()
    for dtype in {it for it in vars(torch).values() if isinstance(it, torch.dtype)}:
        with contextlib.suppress(KeyError):
            save({"w": torch.zeros(16, dtype=torch.uint8).view(dtype)})
            stored.add(dtype)
    assert stored == set(DTYPES.values())


def test_they_are_published_and_fetched(store, model):
    source, target = one_of_each(1), one_of_each(2)
    with NoisePublisher(store, model, source) as publisher:
        publisher.publish().wait()
    Subscriber(store, model, target).fetch()
    assert_same(target, source)
    assert_same(dict(iter_weights(store, model)), source)


def test_they_are_saved_and_loaded(store, model):
    source, target = one_of_each(1), one_of_each(2)
    dcp.async_save(source, storage_writer=CheckpointWriter(store, model)).result()
    dcp.load(target, storage_reader=CheckpointReader(store, model))
    assert_same(target, source)


def test_they_are_imported_and_exported(store, model, tmp_path):
    source = one_of_each(1)
    save_file(source, tmp_path / "in.safetensors")
    for verb, file in (("import", "in.safetensors"), ("export", "out.safetensors")):
        subprocess.run([sys.executable, "-m", "reshard", verb, model, tmp_path / file], check=True)
    assert_same(dict(iter_weights(store, model)), source)
    assert_same(load_file(tmp_path / "out.safetensors"), source)
