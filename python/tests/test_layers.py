"""Which parts may depend on which."""

import ast
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
MANIFESTS = [*ROOT.glob("crates/*/Cargo.toml"), *ROOT.glob("testing/*/Cargo.toml")]
PACKAGES = {path: tomllib.loads(path.read_text()) for path in MANIFESTS}
FOLDERS = {it["package"]["name"]: path.parent.parent.name for path, it in PACKAGES.items()}
# Without what only their tests use.
NEEDS = {it["package"]["name"]: FOLDERS.keys() & it.get("dependencies", {}) for it in PACKAGES.values()}


def test_the_architecture_page_lists_each_crate_below_all_that_it_needs():
    page = (ROOT / "docs/internals/architecture.md").read_text()
    listed = re.findall(r"^\| `(reshard-\w+)`", page.partition("## Crates")[2], re.MULTILINE)
    assert sorted(listed) == sorted(FOLDERS)
    assert {name: NEEDS[name] - set(listed[:at]) for at, name in enumerate(listed)} == {
        it: set() for it in listed
    }


def test_the_product_needs_no_tool():
    needed = set().union(*(needs for name, needs in NEEDS.items() if FOLDERS[name] == "crates"))
    assert {FOLDERS[name] for name in needed} == {"crates"}


def test_only_the_node_and_what_stands_in_for_it_need_the_leader_and_the_catalog():
    def users(crate):
        return {name.removeprefix("reshard-") for name, needs in NEEDS.items() if crate in needs}

    assert users("reshard-leader") == {"node", "sim", "fuzz"}
    assert users("reshard-catalog") == {"leader", "node", "sim", "fuzz"}


def imports(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            package = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            yield from (package + it.name for it in node.names)


def test_only_the_torch_adapter_uses_its_private_modules():
    package = ROOT / "python/reshard"
    outside = [path for path in package.rglob("*.py") if package / "torch" not in path.parents]
    used = [(path, name) for path in outside for name in imports(path)]
    assert any(name.startswith("reshard.torch.") for _, name in used)
    assert [it for it in used if it[1].startswith("reshard.torch._")] == []
