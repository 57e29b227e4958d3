"""The examples in `deploy/`, as far as they can be tried without their schedulers."""

import configparser
import os
import re
import subprocess
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def test_a_starting_store_has_time_to_read_its_files_on_a_slow_disk():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(ROOT / "deploy/systemd/reshard.service")
    # systemd limits the start of other types.
    assert unit["Service"].get("Type", "simple") == "simple"


def test_systemd_never_gives_up_on_a_node():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(ROOT / "deploy/systemd/reshard.service")
    assert (unit["Unit"]["StartLimitIntervalSec"], unit["Service"]["Restart"]) == ("0", "on-failure")


def test_systemd_lets_a_node_write_to_other_disks():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(ROOT / "deploy/systemd/reshard.service")
    assert unit["Service"]["ProtectSystem"] == "full"


def test_slurm_is_asked_for_gpus_in_the_way_that_a_step_can_decline():
    script = (ROOT / "deploy/slurm/inference.sbatch").read_text()
    assert "--gres=none" in script
    assert re.findall(r"^#SBATCH (--(?:gres|gpus).*)$", script, re.MULTILINE) == ["--gres=gpu:8"]


def test_a_stopping_store_has_time_to_save_all_its_memory_on_a_slow_disk():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(ROOT / "deploy/systemd/reshard.service")
    # That is 128 GB. A disk that writes less than 50 MB/s is called slow.
    assert int(unit["Service"]["TimeoutStopSec"]) >= 128_000 / 50


def test_enrolling_again_changes_the_roles_and_keeps_the_operators_settings(tmp_path):
    # This stands in for ssh, and runs only the commands on files, below this folder.
    (tmp_path / "ssh").write_text(f"""#!/bin/bash
        command=${{@: -1}}
        case $command in
            systemd-detect-virt*) echo none ;;
            *is-active*) test ! -e {tmp_path}/stopped ;;
            install*) install -D /dev/stdin "{tmp_path}${{command##* }}" ;;
            cat*) bash -c "${{command//\\/etc/{tmp_path}/etc}}" ;;
        esac""")
    (tmp_path / "reshard").write_text(
        f'#!/bin/sh\ncd {tmp_path}; [ $1 = status ] && cat nodes || echo "$1 $2" >>calls'
    )
    (tmp_path / "sleep").write_text("#!/bin/sh")
    (tmp_path / "nodes").write_text("01  vm-1:7400  vm-1  store  up  0")
    for name in "ssh", "reshard", "sleep":
        (tmp_path / name).chmod(0o755)
    (tmp_path / "node.url").touch()
    path = tmp_path / "etc/reshard/node.toml"

    def enroll(role):
        environment = dict(os.environ, PATH=f"{tmp_path}:{os.environ['PATH']}")
        subprocess.run([ROOT / "deploy/systemd/enroll", "vm-1", role, tmp_path], env=environment, check=True)
        return tomllib.loads(path.read_text())

    first = enroll("store")
    assert (first["host_id"], first["store"], "voter" in first) == ("vm-1", True, False)
    edited = path.read_text().replace('host_id = "vm-1"', ' host_id="machine-a"')
    path.write_text(edited + '# Ours\ndisk = "38GB"\nstore_memory = "1GB"')
    settings = first | {"host_id": "machine-a", "disk": "38GB", "store_memory": "1GB"}
    assert enroll("voter") == settings | {"voter": True}
    assert enroll("store") == settings
    assert "# Ours" in path.read_text()
    assert (tmp_path / "calls").read_text() == "format vm-1:7400\n"
    # The cluster takes a removed voter back only as a store, whether the script starts it or it runs already.
    (tmp_path / "stopped").touch()
    for _ in range(2):
        with pytest.raises(subprocess.CalledProcessError):
            enroll("voter")
        (tmp_path / "stopped").unlink(missing_ok=True)
    for seat in "learner", "voter", "leader":
        (tmp_path / "nodes").write_text(f"01  vm-1:7400  vm-1  store, {seat}  up  0")
        enroll("voter")
    (tmp_path / "nodes").write_text("02  vm-2:7400  vm-2  store  up  0")
    with pytest.raises(subprocess.CalledProcessError):
        enroll("voter")


def test_a_new_wheel_is_the_only_one_of_reshard_in_dist(tmp_path):
    (tmp_path / "maturin").write_text(
        "#!/bin/sh\nuntil [ $1 = --out ]; do shift; done; mkdir -p $2; touch $2/reshard-$RELEASE.whl"
    )
    (tmp_path / "maturin").chmod(0o755)

    def build(release, *folder):
        environment = dict(os.environ, PATH=f"{tmp_path}:{os.environ['PATH']}", RELEASE=release)
        subprocess.run([ROOT / "scripts/wheel", *folder], cwd=tmp_path, env=environment, check=True)

    for release in "1", "2":
        build(release)
        build(release, "mine")
    assert sorted(str(it.relative_to(tmp_path)) for it in tmp_path.rglob("*.whl")) == [
        "dist/old/reshard-1.whl",
        "dist/reshard-2.whl",
        "mine/reshard-1.whl",
        "mine/reshard-2.whl",
    ]
