"""The manual's commands for backups, as they are written, on three hosts."""

import re
import shutil
import signal
import subprocess

from known import ROOT
from safetensors.numpy import load_file

from .rig import COMMAND, publish, until


def run_recipe(cluster, heading, ends_before="until"):
    """Each host has one folder for /var/lib and /etc/reshard, in which `reshard` leads to its node's."""
    page = (ROOT / "docs/operations/backups.md").read_text()
    script = page.split(f"## {heading}\n")[1].split("```")[1].removeprefix("sh")
    script = re.sub(r"\{0\.\.\d+\}", "{0..2}", script).replace("MODEL", "m")
    if "systemctl" in script:
        script = script.rpartition(ends_before)[0].removeprefix("\n(")
    stand_ins = f"""
        reshard() {{ if [ $1 = node ]; then exec {" ".join(COMMAND)} "$@"; fi; {" ".join(COMMAND)} "$@"; }}
        systemctl() {{ :; }}
        ssh() (
            lib=$HOME/${{1#root@}}; shift; words=$*; words=${{words//\\/etc\\/reshard/$lib}}
            eval "${{words//\\/var\\/lib/$lib}}"
        )
        chown() {{ :; }}
    """
    for host in cluster.hosts:
        lib = cluster.folder / f"trainer-{host.index}"
        if not lib.exists():
            lib.mkdir()
            (lib / "reshard").symlink_to(host.folder)
    command = ["env", f"HOME={cluster.folder}", "bash", "-c", stand_ins + script]
    return subprocess.run(command, text=True, stdout=subprocess.PIPE, check=True).stdout


def test_a_trial_has_the_commits_that_the_first_voter_to_stop_missed(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    first, *others = cluster.hosts
    publish(cluster.connect(), "m", 1)
    first.stop(signal.SIGTERM)
    publish(cluster.connect(), "m", 2)
    for host in others:
        host.stop(signal.SIGTERM)
    assert run_recipe(cluster, "Taking a backup") == ""
    run_recipe(cluster, "Trying a backup")
    (weights,) = load_file(cluster.folder / "trial/model.safetensors").values()
    assert (weights == 2).all()


def test_an_absent_disk_replaces_no_backup(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    assert run_recipe(cluster, "Taking a backup") == ""
    backups = {path: path.read_bytes() for path in cluster.folder.glob("trainer-*/backup.tar")}
    for failures, (host, part) in enumerate(zip(cluster.hosts, ["", "extents", "catalog"], strict=True), 1):
        (cluster.hosts[-1].folder / "later").touch()
        (host.folder / part).rename(host.folder.with_suffix(".absent"))
        (host.folder / part).mkdir()
        assert run_recipe(cluster, "Taking a backup").count("NO BACKUP") == failures
    assert len(backups) == 3 and all(path.read_bytes() == before for path, before in backups.items())


def test_a_voter_without_a_store_has_a_backup(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    shutil.rmtree(cluster.hosts[0].folder / "extents")
    (cluster.folder / "trainer-0").mkdir()
    (cluster.folder / "trainer-0/reshard").symlink_to(cluster.hosts[0].folder)
    (cluster.folder / "trainer-0/node.toml").write_text("voter = true\nstore = false\n")
    assert run_recipe(cluster, "Taking a backup") == ""
    assert len(list(cluster.folder.glob("trainer-*/backup.tar"))) == 3


def test_a_backup_from_before_an_upgrade_is_unpacked_without_the_later_level(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    levels = [host.folder / "level" for host in cluster.hosts]
    until(lambda: all(it.exists() for it in levels), "the level's files")
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    later = levels[0].read_bytes()
    for it in levels:
        it.unlink()
    assert run_recipe(cluster, "Taking a backup") == ""
    for it in levels:
        it.write_bytes(later)
    run_recipe(cluster, "Restoring every node", ends_before="run='runuser")
    assert not any(it.exists() for it in levels)
