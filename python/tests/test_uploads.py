"""What reaches an accelerator's copies: no strided source on the host, and no large cast or scatter."""

from types import SimpleNamespace

import pytest
import torch

from reshard._engines import progress, staging, uploads
from reshard._torch.device import devices, mirrors


class Remote(torch.Tensor):
    is_cpu = False


SOURCES = {
    "plain": lambda it: it,
    "turned": lambda it: it.permute(2, 0, 1),
    "long runs": lambda it: it[:, :8],
    "short runs": lambda it: it[:, :, 1::2],
    "one row": lambda it: it[:1].view(1, -1),
    "repeated": lambda it: it[:1].expand(it.shape),
    "a number": lambda it: it[1, 2, 3],
}


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=["alike", "cast"])
def test_uploads_are_exact_and_small(source, dtype, monkeypatch):
    monkeypatch.setattr(uploads, "SCRATCH_BYTES", scratch := 4096)
    monkeypatch.setattr(uploads, "RUN_BYTES", 1024)
    read = SOURCES[source](torch.randn(6, 16, 48))
    to = torch.zeros(read.shape, dtype=dtype)
    made = uploads.Uploads([(to.as_subclass(Remote), read)])
    made.start()
    assert torch.equal(to, read.to(dtype))
    for own, it in made.plain:
        assert it.is_contiguous() and (it.nbytes <= scratch or (own.is_contiguous() and dtype == it.dtype))
    assert all(4 * uploads._span(it) <= scratch for _, it in made._with_gaps)


def test_pinning_shows_progress_and_leaves_another_threads_capture_alone(monkeypatch):
    """With a stand-in for CUDA's driver, whose thread starts in mode 0."""
    now, pinned, empty = SimpleNamespace(mode=0), [], torch.empty

    def exchange(given):
        given._obj.value, now.mode = now.mode, given._obj.value

    def noted(*arguments, pin_memory=False, **options):
        pinned.extend([now.mode] * pin_memory)
        return empty(*arguments, **options)

    monkeypatch.setattr(
        devices, "_driver", lambda: SimpleNamespace(cuThreadExchangeStreamCaptureMode=exchange)
    )
    monkeypatch.setattr(torch.cuda, "is_initialized", lambda: True)
    monkeypatch.setattr(torch, "empty", noted)
    monkeypatch.setattr(mirrors, "BLOCK_BYTES", 64)
    monkeypatch.setattr(progress, "note", lambda: pinned.append("progress"))
    staging.buffers_for([(((0, 64),), torch.uint8)] * 2, torch.device("cuda"))
    assert pinned == [devices.CU_STREAM_CAPTURE_MODE_RELAXED, "progress"] * 2 and now.mode == 0
