"""The examples in `deploy/`, as far as they can be tried without their schedulers."""

import configparser
import contextlib
import os
import re
import shutil
import socket
import ssl
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

import pytest
import yaml
from conftest import COMMAND

ROOT = Path(__file__).parents[2]
OBJECTS = list(yaml.safe_load_all((ROOT / "deploy/kubernetes/reshard.yaml").read_text()))
PODS = {it["kind"]: it["spec"]["template"]["spec"] for it in OBJECTS if "template" in it["spec"]}
(WORKER,) = (it["spec"] for it in OBJECTS if it["kind"] == "Pod")


def flags(container):
    return dict(it.split("=", 1) for it in container["command"] + container["args"] if "=" in it)


def size(text):
    return int(re.fullmatch(r"(\d+)GB?", text)[1])


def test_a_stager_spills_within_a_volume_of_its_own():
    pod = PODS["DaemonSet"]
    (node,) = pod["containers"]
    (mount,) = (it for it in node["volumeMounts"] if it["mountPath"] == flags(node)["--dir"])
    (volume,) = (it for it in pod["volumes"] if it["name"] == mount["name"])
    claim = volume["ephemeral"]["volumeClaimTemplate"]["spec"]
    assert size(flags(node)["--spill-disk"]) < size(claim["resources"]["requests"]["storage"])
    assert size(flags(node)["--stage-memory"]) < size(node["resources"]["limits"]["memory"])


@pytest.mark.parametrize("kind", PODS)
def test_a_node_requests_all_that_it_may_use(kind):
    resources = PODS[kind]["containers"][0]["resources"]
    assert resources["requests"]["cpu"] > 0
    assert resources["requests"]["memory"] == resources["limits"]["memory"]


def test_a_stager_runs_wherever_a_worker_can():
    assert PODS["DaemonSet"]["nodeSelector"] == WORKER["nodeSelector"]
    assert all(it in PODS["DaemonSet"]["tolerations"] for it in WORKER["tolerations"])


def free_port(stack):
    """It stays bound, without listening, so that no other process is given it while a node starts."""
    reserved = stack.enter_context(socket.socket())
    reserved.bind(("127.0.0.1", 0))
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reserved.getsockname()[1]


@contextlib.contextmanager
def started(container, folder, port, http):
    """Run a container's command on loopback, with its volumes in `folder`."""
    mounts = "|".join(it["mountPath"] for it in container["volumeMounts"])
    words = []
    for word in container["command"][1:] + container["args"]:
        word = re.sub(rf"=({mounts})", rf"={folder}\1", word)
        word = re.sub(r"=.*:7400", f"=127.0.0.1:{port}", word)
        words.append(word.replace("0.0.0.0:7480", f"127.0.0.1:{http}"))
    environment = {key: value for key, value in os.environ.items() if not key.startswith("RESHARD_")}
    environment["RESHARD_RUNTIME_DIR"] = f"{folder}/own"
    with subprocess.Popen([*COMMAND, *words], env=environment) as node:
        try:
            yield
        finally:
            node.kill()


def wait_for_success(url):
    # The kubelet checks no certificate either.
    context, deadline = ssl._create_unverified_context(), time.monotonic() + 120
    while True:
        try:
            return urllib.request.urlopen(url, context=context, timeout=30).close()
        except OSError:
            assert time.monotonic() < deadline, url
            time.sleep(0.1)


def test_the_pods_pass_their_probes_with_the_certificate_that_prometheus_needs():
    (recipe,) = re.findall(
        r"```sh\n(openssl .*?)```", (ROOT / "docs/operations/monitoring.md").read_text(), re.DOTALL
    )
    with tempfile.TemporaryDirectory(prefix="reshard-") as top, contextlib.ExitStack() as stack:
        top, port = Path(top), free_port(stack)
        subprocess.run(recipe, shell=True, cwd=top, check=True)
        subprocess.run([*COMMAND, "init", "--dir", top / "urls", "--voters", f"127.0.0.1:{port}"], check=True)
        for kind, pod in PODS.items():
            for name in ("data", "http", "run/reshard"):
                (top / kind / name).mkdir(parents=True)
            (top / kind / "urls").symlink_to(top / "urls")
            for end in ("crt", "key"):
                (top / kind / f"http/tls.{end}").symlink_to(top / f"http.{end}")
            if kind == "StatefulSet":
                shutil.copytree(top / "urls/catalog", top / kind / "data/catalog")
            (node,) = pod["containers"]
            listen, http = port if kind == "StatefulSet" else free_port(stack), free_port(stack)
            stack.enter_context(started(node, top / kind, listen, http))
            probes = [value["httpGet"] for key, value in node.items() if key.endswith("Probe")]
            assert probes and "--http-cert" in flags(node)
            if kind == "StatefulSet":
                wait_for_success(f"https://127.0.0.1:{http}/healthz")
                command = [*COMMAND, "format", "--url-file", "/dev/stdin", f"127.0.0.1:{port}"]
                subprocess.run(command, input=(top / "urls/admin.url").read_bytes(), check=True)
            for probe in probes:
                wait_for_success(f"{probe.get('scheme', 'HTTP').lower()}://127.0.0.1:{http}{probe['path']}")


def test_a_starting_store_has_time_to_read_its_files_on_a_slow_disk():
    # It answers no probe until it has read each file's header. A million take 10 ms each on a spinning disk.
    (node,) = PODS["StatefulSet"]["containers"]
    probe = node.get("startupProbe", node["livenessProbe"])
    assert probe.get("periodSeconds", 10) * probe["failureThreshold"] >= 1_000_000 * 0.010
    # A store with a lost version never gets ready, and must still get its liveness probe.
    assert probe["httpGet"]["path"] == "/healthz"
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


def test_a_slurm_job_stops_its_stagers_cleanly_and_keeps_its_exit_status(tmp_path):
    # Like the real one, this srun answers SIGTERM by killing its task. scancel signals the tasks themselves.
    stand_ins = {
        "srun": 'while [[ $1 == --* ]]; do shift; done; "$@" & trap "kill -KILL $!" TERM; wait $!',
        "scancel": 'kill -"${1#--signal=}" "$(<pid)"',
        "reshard": "trap 'sleep 0.2; touch stopped; exit' TERM; echo $$ >pid; "
        "for _ in {1..600}; do sleep 0.1; done",
        "timeout": "until [[ -s pid ]]; do sleep 0.1; done",
    }
    for name, script in stand_ins.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{script}")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "reader.url").touch()
    job = {"SLURM_JOB_ID": "1", "SLURM_NNODES": "1", "RESHARD_URLS": str(tmp_path)}
    environment = os.environ | job | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = ["bash", ROOT / "deploy/slurm/inference.sbatch", "sh", "-c", "exit 3"]
    assert subprocess.run(command, cwd=tmp_path, env=environment).returncode == 3
    assert (tmp_path / "stopped").exists()


def test_a_stopping_store_has_time_to_save_all_its_memory_on_a_slow_disk():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(ROOT / "deploy/systemd/reshard.service")
    pod = PODS["StatefulSet"]
    # A disk that writes less than 50 MB/s is called slow.
    needed_s = size(pod["containers"][0]["resources"]["limits"]["memory"]) * 1000 / 50
    assert min(int(unit["Service"]["TimeoutStopSec"]), pod["terminationGracePeriodSeconds"]) >= needed_s


def test_enrolling_again_changes_the_roles_and_keeps_the_operators_settings(tmp_path):
    # This stands in for ssh, and runs only the commands on files, below this folder.
    (tmp_path / "ssh").write_text(f"""#!/bin/bash
        command=${{@: -1}}
        case $command in
            systemd-detect-virt*) echo none ;;
            install*) install -D /dev/stdin "{tmp_path}${{command##* }}" ;;
            cat*) bash -c "${{command//\\/etc/{tmp_path}/etc}}" ;;
        esac""")
    (tmp_path / "reshard").write_text(f'#!/bin/sh\necho "$1 $2" >>{tmp_path}/calls')
    for name in "ssh", "reshard":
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
