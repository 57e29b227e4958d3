"""Compiles the CPU kernels of the vLLM on Python's path, from its source package: python -m on_cpus.build.

vLLM's own build clones oneDNN. This one leaves out the kernels that need it, so torch does that work.
"""

import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path

from torch.utils import cpp_extension

from . import kernels

FLAGS = ["-O1", "-w", "-std=c++20", "-fopenmp", "-mf16c", "-mavx2"]
DEFINES = ["-DVLLM_CPU_EXTENSION", "-DVLLM_STANDALONE_CPU_MRV2", "-DVLLM_NUMA_DISABLED"]


def download(folder: Path) -> Path:
    """Unpack the source package in `folder`, and return its root."""
    release = version("vllm")
    options = ["--quiet", "--no-deps", "--no-binary", "vllm", "--no-build-isolation", "--dest", folder]
    # pip runs the package's setup.py to read its version, which must not look for CUDA.
    environment = {**os.environ, "VLLM_TARGET_DEVICE": "empty", "VLLM_VERSION_OVERRIDE": release}
    pip = [sys.executable, "-m", "pip", "download", *options, f"vllm=={release}"]
    subprocess.run(pip, env=environment, check=True)
    with tarfile.open(folder / f"vllm-{release}.tar.gz") as archive:
        archive.extractall(folder, filter="data")
    return folder / f"vllm-{release}"


def sources(root: Path) -> list[str]:
    """The files of vLLM's AVX2 build but oneDNN's, and those of its runner that needs no Triton."""
    recipe = (root / "cmake/cpu_extension.cmake").read_text()
    (listed,) = re.findall(r"set\(VLLM_EXT_SRC_AVX2(.*?\.cpp\")\)", recipe, re.DOTALL)
    names = [*re.findall(r'"(csrc/.*?)"', listed), "csrc/cpu/block_table.cpp", "csrc/cpu/input_batch.cpp"]
    return [str(root / name) for name in names if "dnnl" not in name]


def leave_out_onednn(bindings: Path) -> None:
    block = r"#if (?:[^\n]*\\\n)*[^\n]*\n(  // Helper function to release oneDNN handlers)"
    text, count = re.subn(block, r"#if 0\n\1", bindings.read_text())
    assert count == 1, f"{bindings} registers oneDNN's kernels in another way"
    bindings.write_text(text)


def main() -> None:
    if kernels().exists():
        return
    with tempfile.TemporaryDirectory(prefix="vllm-kernels-") as folder:
        root = download(Path(folder))
        leave_out_onednn(root / "csrc/cpu/torch_bindings.cpp")
        subprocess.run([sys.executable, "generate_cpu_attn_dispatch.py"], cwd=root / "csrc/cpu", check=True)
        built = cpp_extension.load(
            "_C",
            sources(root),
            extra_cflags=FLAGS + DEFINES,
            extra_ldflags=["-fopenmp"],
            extra_include_paths=[str(root / "csrc")],
            build_directory=folder,
            is_python_module=False,
        )
        kernels().parent.mkdir(exist_ok=True)
        # A build that is interrupted must leave no half of a file.
        Path(shutil.copy(built, kernels().with_suffix(".part"))).rename(kernels())


if __name__ == "__main__":
    main()
