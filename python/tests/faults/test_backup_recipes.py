"""The manual's commands for backups, as they are written, on three hosts."""

import re
import signal
import subprocess

from known import ROOT
from safetensors.numpy import load_file

from .rig import COMMAND, publish


def run_recipe(cluster, heading):
    """Each host's /var/lib is a folder of its own, in which `reshard` leads to its node's."""
    page = (ROOT / "docs/operations/backups.md").read_text()
    script = page.split(f"## {heading}\n")[1].split("```")[1].removeprefix("sh")
    script = re.sub(r"\{0\.\.\d+\}", "{0..2}", script).replace("MODEL", "m")
    if "systemctl" in script:
        script = script.rpartition("until")[0]
    stand_ins = f"""
        reshard() {{ if [ $1 = node ]; then exec {" ".join(COMMAND)} "$@"; fi; {" ".join(COMMAND)} "$@"; }}
        systemctl() {{ :; }}
        ssh() ( lib=$HOME/${{1#root@}}; shift; words=$*; eval "${{words//\\/var\\/lib/$lib}}" )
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
    for host, part in zip(cluster.hosts, ["", "extents", "catalog"], strict=True):
        (host.folder / part).rename(host.folder.with_suffix(".absent"))
        (host.folder / part).mkdir()
    assert run_recipe(cluster, "Taking a backup").count("NO BACKUP") == len(backups) == 3
    assert all(path.read_bytes() == before for path, before in backups.items())
