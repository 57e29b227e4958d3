"""The examples, the documentation's code, the command and the type stub."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def python(*arguments):
    return subprocess.check_output([sys.executable, *map(str, arguments)], text=True)


@pytest.mark.parametrize(("example", "last"), [("numpy_resharding", "step 3"), ("lora_adapter", "step 20")])
def test_an_example_runs_twice_on_one_cluster(cluster, example, last):
    for _ in range(2):
        assert last in python(ROOT / "examples" / f"{example}.py")


def test_the_first_example_of_the_reference_runs(cluster):
    code = re.search(r"```python\n(.*?)```", (ROOT / "docs/guides/python.md").read_text(), re.DOTALL)[1]
    assert python("-c", code).startswith("1 ")


def test_the_command_passes_on_its_exit_code(cluster):
    result = subprocess.run([sys.executable, "-m", "reshard", "show", "no such model"], capture_output=True)
    assert result.returncode == 3


@pytest.mark.parametrize(
    "ranks", [[], ["--rank-command", f"{sys.executable} {ROOT}/bench/scripts/python_rank.py"]]
)
def test_the_benchmark_runs_through_the_package(tmp_path, ranks):
    workload = {
        "name": "tiny",
        "versions": 3,
        "changed_fraction": 0.1,
        "tensors": [{"name": "t.{i}", "count": 5, "shape": [7, 6], "dtype": "bf16"}],
        "writers": {"mesh": [3], "rules": [{"match": "*", "placements": ["S0"]}]},
        "readers": [{"name": "columns", "mesh": [4], "rules": [{"match": "*", "placements": ["S1"]}]}],
    }
    (tmp_path / "tiny.json").write_text(json.dumps(workload))
    report = json.loads(python("-m", "reshard", "bench", tmp_path / "tiny.json", "--json", *ranks))
    assert (report["wrong_bytes"], report["failed_reads"], report["verified_bytes"]) == (
        0,
        0,
        3 * 5 * 7 * 6 * 2,
    )


def test_the_stub_matches_the_native_module():
    assert "Success" in python(
        "-m", "mypy.stubtest", "reshard._native", "--mypy-config-file", ROOT / "pyproject.toml"
    )
