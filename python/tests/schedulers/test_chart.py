"""What the chart renders, where only a real kubelet would show a mistake."""

import functools
import re
import subprocess
import tomllib

import pytest
import yaml

from .network import ROOT, needs, run

pytestmark = needs("helm")
CHART = ROOT / "deploy/helm/reshard"
ENGINE = "engines.a.model=m,engines.a.container.image=i"


@functools.cache
def pod(role, settings=ENGINE):
    objects = yaml.safe_load_all(run("helm", "template", "r", CHART, "--set", settings))
    (found,) = (
        it["spec"]
        for it in objects
        if it["metadata"]["name"] == f"r-{role}" and "template" in it.get("spec", {})
    )
    return found["template"]["spec"]


def node(role):
    return pod(role)["containers"][0]


def test_the_chart_is_well_formed_and_of_this_release():
    run("helm", "lint", "--strict", CHART, "--set", ENGINE)
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    package = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]
    assert chart["version"] == chart["appVersion"] == package["version"]
    assert f"FROM rust:{package['rust-version']}-" in (ROOT / "Dockerfile").read_text()


def test_the_guides_values_are_accepted():
    guide = (ROOT / "docs/operations/kubernetes.md").read_text()
    blocks = re.findall(r"```yaml\n# values.yaml\n(.*?)```", guide, re.DOTALL)
    assert blocks
    for values in blocks:
        run("helm", "template", "r", CHART, "--values=-", input=values)


@pytest.mark.parametrize(
    "setting", ["voters.scratch=true", "stores.replicas=1", "stores.dsik=1Ti", "stagers.memory=much"]
)
def test_a_wrong_value_is_refused_by_name(setting):
    ran = subprocess.run(["helm", "template", "r", CHART, "--set", setting], capture_output=True, text=True)
    assert ran.returncode and re.split("[.=]", setting)[1] in ran.stderr


def test_fewer_than_three_voters_must_be_asked_for():
    command = ["helm", "template", "r", CHART, "--set", "voters.replicas=2"]
    assert "fewVoters" in subprocess.run(command, capture_output=True, text=True).stderr
    run(*command, "--set", "fewVoters=true")


def test_a_stager_spills_within_a_volume_of_its_own():
    flags = dict(it.split("=", 1) for it in node("stager")["command"] + node("stager")["args"] if "=" in it)
    (mount,) = (it for it in node("stager")["volumeMounts"] if it["mountPath"] == flags["--dir"])
    (volume,) = (it for it in pod("stager")["volumes"] if it["name"] == mount["name"])
    claim = volume["ephemeral"]["volumeClaimTemplate"]["spec"]
    assert flags["--spill-disk"] == claim["resources"]["requests"]["storage"] + "B"


@pytest.mark.parametrize("role", ["voter", "store", "stager"])
def test_a_node_requests_all_that_it_may_use_and_fits_a_small_machine(role):
    resources = node(role)["resources"]
    assert float(resources["requests"]["cpu"]) > 0
    assert resources["requests"]["memory"] == resources["limits"]["memory"]
    assert int(resources["limits"]["memory"].removesuffix("Gi")) < 32


def test_an_engine_runs_beside_a_stager_and_keeps_its_own_settings():
    own = f"{ENGINE},stagers.nodeSelector.pool=x,engines.a.pod.volumes[0].name=shm"
    own += ",engines.a.container.env[0].name=RESHARD_ENGINE_TOKEN"
    stager, engine = pod("stager", own), pod("engine-a", own)
    assert stager["nodeSelector"] == engine["nodeSelector"] == {"pool": "x"}
    assert stager["tolerations"] == engine["tolerations"]
    assert engine["volumes"][0] == {"name": "shm"} and engine["volumes"][1] in stager["volumes"]
    names = [[it["name"] for it in container["env"]][-4:] for container in engine["containers"]]
    assert names == [["RESHARD_URL", "RESHARD_SOCKET", "RESHARD_RUNTIME_DIR", "RESHARD_ENGINE_TOKEN"]] * 2
    assert engine["volumes"][2] == {"name": "reshard-engine", "emptyDir": {}}
    shared = {"name": "reshard-engine", "mountPath": "/run/reshard-engine"}
    assert all(shared in container["volumeMounts"] for container in engine["containers"])


def test_a_starting_store_has_time_to_read_its_files_on_a_slow_disk():
    # It answers no probe until it has read each file's header. A million take 10 ms each on a spinning disk.
    probe = node("store")["startupProbe"]
    assert probe["periodSeconds"] * probe["failureThreshold"] >= 1_000_000 * 0.010
    # A store with a lost version never gets ready, and must still get its liveness probe.
    assert probe["httpGet"]["path"] == "/healthz"


def test_a_stopping_store_has_time_to_save_all_its_memory_on_a_slow_disk():
    # That is 128 GB. A disk that writes less than 50 MB/s is called slow.
    assert pod("store")["terminationGracePeriodSeconds"] >= 128_000 / 50


def test_a_follower_has_its_engines_whole_environment():
    more = ["envFrom[0].secretRef.name=token", "env[0].name=PART", "env[0].value=x"]
    engine, follower = pod("engine-a", ",engines.a.container.".join([ENGINE, *more]))["containers"]
    assert follower["envFrom"] == engine["envFrom"]
    assert all(it in follower["env"] for it in engine["env"])
