"""The chart, installed by helm on a real control plane whose kubelets are stand-ins."""

import itertools
import json
import re
import subprocess
import sys
import urllib.error
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import reshard

from . import client
from .control_plane import ControlPlane
from .kubelet import HERE, Kubelets, secret
from .network import ROOT, WAIT_S, Network, isolated, needs, run, until
from .test_chart import CHART

ROLES = ["admin", "node", "reader", "stager", "writer"]
ENGINE = """import reshard, signal, toy_engine
toy_engine.ToyServer(reshard.connect(), address=("", 8000))
signal.pause()"""
VALUES = {
    "http": {"tlsSecret": "reshard-http"},
    "engines": {
        "toy": {
            "model": client.MODEL,
            "container": {"image": "toy", "command": [sys.executable, "-c", ENGINE]},
        }
    },
}


class Site:
    """Five machines in three zones. The last has a stager."""

    def __init__(self):
        network, self.api = Network(), ControlPlane()
        self.kubelets = Kubelets(self.api, network)
        self.pods, self._steps = self.kubelets.pods, itertools.count(1)
        for index in range(16):
            self.kubelets.add_volume(f"volume-{index}")
        (recipe,) = re.findall(
            r"```sh\n(openssl .*?)```", (ROOT / "docs/operations/monitoring.md").read_text(), re.S
        )
        run("sh", "-c", recipe)
        self.add_secret(
            "reshard-http", {f"tls.{end}": Path(f"http.{end}").read_text() for end in ("crt", "key")}
        )
        Path("values.json").write_text(json.dumps(VALUES))

    def add_machine(self, index):
        labels = {
            "topology.kubernetes.io/region": "north",
            "topology.kubernetes.io/zone": f"zone-{index % 3}",
        }
        self.kubelets.add_machine(f"machine-{index}", labels | {"reshard/stager": str(index == 4).lower()})

    def add_secret(self, name, texts):
        self.api.call("POST", f"{HERE}/secrets", {"metadata": {"name": name}, "stringData": texts})

    def helm(self, verb, *flags):
        run("helm", verb, "reshard", CHART, "--values=values.json", f"--timeout={WAIT_S}s", *flags)

    def delete(self, path):
        self.api.call("DELETE", f"{HERE}/{path}")

    def urls(self):
        listed = self.api.call("GET", f"{HERE}/secrets")["items"]
        return {
            it["metadata"]["name"].removeprefix("reshard-"): it["data"]["url"]
            for it in listed
            if "url" in it["data"]
        }

    def url(self, role):
        return secret(self.api, f"reshard-{role}")["url"]

    def admin(self, *words):
        """The guide's `kubectl exec`. It gives the output of a command that succeeds."""
        pod, pipe = self.pods["reshard-voter-0"], subprocess.PIPE
        process = pod.spawn(
            pod.spec["containers"][0],
            ["reshard", *words, "--url-file", "/dev/stdin"],
            stdin=pipe,
            stdout=pipe,
        )
        output, _ = process.communicate(self.url("admin"))
        return process.returncode == 0 and output

    def healthy_status(self):
        return json.loads(until("the cluster is healthy", lambda: self.admin("status", "--check", "--json")))

    def wait_for_log(self, name, text):
        def says_it():
            pods = [
                it for it in list(self.pods.values()) if it.name.startswith(name) and not it.deleted.is_set()
            ]
            return any(it.log.exists() and text in it.log.read_text() for it in pods)

        until(f"{name} logs {text}", says_it)

    def sync(self):
        step = next(self._steps)
        with reshard.connect(self.url("writer"), timeout=WAIT_S) as store:
            client.publish(store, step)
            store.wait_applied(client.MODEL, step, count=1, timeout=WAIT_S)
        with reshard.connect(self.url("reader"), timeout=WAIT_S) as store:
            client.check(store, max(step - 1, 1))
            client.check(store, step)
            with pytest.raises(reshard.Denied):
                client.publish(store, step + 1)


def install(site):
    """The last machine comes late, and the founder is killed while it waits."""
    for index in range(4):
        site.add_machine(index)
    site.helm("install")
    site.wait_for_log("reshard-store-2", "has no label")
    site.wait_for_log("reshard-founder", "cannot reach reshard-")
    begun = site.urls()
    assert sorted(begun) == ["founding", "node"]
    assert not list(Path("volumes").glob("*/*"))
    (founder,) = (it for it in list(site.pods.values()) if "founder" in it.name)
    founder.running["found"].kill()
    site.add_machine(4)
    until("the Secrets are there", lambda: sorted(site.urls()) == ROLES)
    assert site.urls()["admin"] == begun["founding"]
    site.sync()

    until("the stager has joined", lambda: len(site.healthy_status()["nodes"]) == 9)
    status = site.healthy_status()
    assert len(status["voters"]) == 5
    for node in status["nodes"]:
        assert node["place"] == {"site": "north", "rack": f"zone-{int(node['host'][-1]) % 3}"}, node
    (engine,) = (it for it in list(site.pods.values()) if "engine" in it.name)
    assert (engine.volumes["reshard-socket"] / "node.sock").is_socket()


def roll(site):
    """Versions are published and read while each pod is replaced, and gets another address."""
    site.helm("upgrade", "--wait")
    urls, before = (
        site.urls(),
        {name: it for name, it in list(site.pods.items()) if re.search("voter|store", name)},
    )
    with ThreadPoolExecutor() as pool:
        rolling = pool.submit(site.helm, "upgrade", "--set=image.tag=next", "--wait", "--wait-for-jobs")
        until("the update has ended", lambda: site.sync() or wait([rolling], timeout=2).done)
        rolling.result()
    assert all(site.pods[name] is not it for name, it in before.items())
    site.healthy_status()
    until("the upgrade is finished", lambda: site.admin("upgrade", "--finish"))
    assert site.urls() == urls
    site.sync()


def lose_the_founders_disk(site):
    """No upgrade formats the new disk, with the cluster's key or without it."""
    site.healthy_status()
    site.delete("persistentvolumeclaims/data-reshard-voter-0")
    site.delete("pods/reshard-voter-0")
    site.wait_for_log("reshard-voter-0", "has no label")
    pod, key = site.pods["reshard-voter-0"], site.url("admin")
    (node,) = pod.spec["containers"]
    assert [pod.passes(node, f"{it}Probe") for it in ("startup", "liveness", "readiness")] == [
        True,
        True,
        False,
    ]

    def is_refused():
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "reshard-voter-1"}}
        try:
            site.api.call("POST", f"{HERE}/pods/reshard-voter-1/eviction?dryRun=All", eviction)
        except urllib.error.HTTPError as refusal:
            return refusal.code == 429

    until("no other voter may be evicted", is_refused)
    site.delete("secrets/reshard-admin")
    site.helm("upgrade", "--set=image.tag=next")
    site.wait_for_log("reshard-founder", "was founded before")
    assert sorted(site.urls()) == ROLES[1:]

    # This is how a founder leaves them that is killed just after the founding.
    site.delete("secrets/reshard-reader")
    for name in ("admin", "founding"):
        site.add_secret(f"reshard-{name}", {"url": key})
    site.helm("upgrade", "--set=image.tag=next")
    until("the Secrets are there", lambda: sorted(site.urls()) == ROLES)
    assert not list(pod.volumes["data"].iterdir())
    site.sync()

    assert "Formatted" in site.admin("format", "reshard-voter-0.reshard-voter.default.svc:7400")
    assert [it["voting"] for it in site.healthy_status()["voters"]] == [True] * 5


def install_again(site):
    urls = site.urls()
    run("helm", "uninstall", "reshard")
    until("the pods are gone", lambda: not site.api.call("GET", f"{HERE}/pods")["items"])
    site.helm("install", "--set=http.tlsSecret=", "--wait", "--wait-for-jobs")
    assert site.urls() == urls
    site.sync()


@needs("helm", "etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler")
@isolated
def test_a_release_is_founded_once_and_outlives_upgrades_and_a_lost_disk():
    site = Site()
    for step in (install, roll, lose_the_founders_disk, install_again):
        step(site)
