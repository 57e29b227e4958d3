"""A skipped test says so, and fails in CI."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


def run(tmp_path, source, ci):
    (tmp_path / "test_it.py").write_text(f"import pytest\n{source}\n")
    (tmp_path / "test_other.py").write_text("def test_other(): pass\n")
    environment = {"CI": ci, "PYTHONPATH": str(Path(__file__).parent), "CUDA_VISIBLE_DEVICES": ""}
    command = [sys.executable, "-m", "pytest", "-p", "skips", "-ra"]
    return subprocess.run(command, cwd=tmp_path, env=os.environ | environment, capture_output=True, text=True)


@pytest.mark.parametrize(
    "source",
    [
        "def test_it(): pytest.skip('no teapot')",
        "@pytest.mark.skipif(True, reason='no teapot')\ndef test_it(): pass",
        "pytest.importorskip('teapot', reason='no teapot')",
    ],
)
@pytest.mark.parametrize("ci", ["", "true"])
def test_a_skip_fails_only_in_ci(tmp_path, source, ci):
    ran = run(tmp_path, source, ci)
    assert "no teapot" in ran.stdout
    assert (ran.returncode != 0) == (ci == "true"), ran.stdout


def test_ci_may_lack_a_gpu(tmp_path):
    ran = run(tmp_path, "@pytest.mark.gpu\ndef test_it(): assert False", "true")
    assert ran.returncode == 0, ran.stdout
    assert "needs a CUDA device" in ran.stdout
