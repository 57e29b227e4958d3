"""A stand-in for the kubelets, the container engine, the volumes and the DNS of the namespace `default`.

A container is this machine's own programs, in its pod's network, with its mounts, variables and user.
Images, resources and liveness probes play no part.
"""

import base64
import contextlib
import os
import re
import shlex
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from .control_plane import PORT
from .network import GATEWAY

HERE = "namespaces/default"
PAUSE_S = 0.25
#: A kubelet checks no certificate either.
PROBES = urllib.request.build_opener(urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))


class Kubelets:
    """`pods` has the newest `Pod` of each name."""

    def __init__(self, api, network):
        self.api, self.network, self.pods = api, network, {}
        threading.Thread(target=self._follow, daemon=True).start()

    def add_machine(self, name, labels):
        room = {"cpu": "16", "memory": "64Gi", "pods": "20"}
        status = {"capacity": room, "conditions": [{"type": "Ready", "status": "True"}]}
        metadata = {"name": name, "labels": {"kubernetes.io/hostname": name, **labels}}
        self.api.call("POST", "nodes", {"metadata": metadata, "status": status})

    def add_volume(self, name):
        spec = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"]}
        spec["hostPath"] = {"path": os.path.abspath(f"volumes/{name}")}
        self.api.call("POST", "persistentvolumes", {"metadata": {"name": name}, "spec": spec})

    def _follow(self):
        while True:
            listed = self.api.call("GET", f"{HERE}/pods")["items"]
            for it in listed:
                name, uid = it["metadata"]["name"], it["metadata"]["uid"]
                if "nodeName" in it["spec"] and (name not in self.pods or self.pods[name].uid != uid):
                    self.pods[name] = Pod(self.api, self.network, it)
            wanted = {it["metadata"]["uid"] for it in listed if "deletionTimestamp" not in it["metadata"]}
            for pod in self.pods.values():
                if pod.uid not in wanted:
                    pod.deleted.set()
            time.sleep(PAUSE_S)


class Pod:
    def __init__(self, api, network, pod):
        self.api, self.spec, self.deleted = api, pod["spec"], threading.Event()
        self.name, self.uid = pod["metadata"]["name"], pod["metadata"]["uid"]
        self.log, self.running, self._status = Path(f"{self.name}-{self.uid[:4]}.log"), {}, None
        self.host = network.add_host(f"{self.name}.{self.spec.get('subdomain')}.default.svc")
        threading.Thread(target=self._live, daemon=True).start()

    def _live(self):
        self.volumes = self._retry(lambda: {it["name"]: self._volume(it) for it in self.spec["volumes"]})
        for container in self.spec.get("initContainers", []):
            self._run([container], lambda: None, until_success=True)
        containers = self.spec["containers"]

        def report():
            self._report("Running", all(self.passes(it, "readinessProbe") for it in containers))

        self._run(containers, report, until_success=self.spec["restartPolicy"] != "Always")
        self._report("Succeeded", False)
        self.deleted.wait()
        self.host.cut_off()
        with contextlib.suppress(urllib.error.HTTPError):
            self.api.call(
                "DELETE",
                f"{HERE}/pods/{self.name}",
                {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}},
            )

    def _run(self, containers, report, until_success):
        self.running = {}
        while not self.deleted.is_set():
            for it in containers:
                process = self.running.get(it["name"])
                status = process.poll() if process else "not started"
                if status == 0 and until_success:
                    return
                if status is not None:
                    self.running[it["name"]] = self._retry(lambda it=it: self._start(it))
            report()
            time.sleep(PAUSE_S)
        for process in filter(None, self.running.values()):
            process.terminate()
            process.wait()

    def _retry(self, call):
        """Wait for the objects that `call` reads, such as a Secret."""
        while not self.deleted.is_set():
            with contextlib.suppress(urllib.error.HTTPError):
                return call()
            time.sleep(PAUSE_S)

    def _start(self, container):
        with self.log.open("a") as log:
            return self.spawn(
                container, container["command"] + container.get("args", []), stdout=log, stderr=log
            )

    def spawn(self, container, words, **streams):
        variables = {it["name"]: self._value(it) for it in container.get("env", [])}
        words = [re.sub(r"\$\((\w+)\)", lambda it: variables[it[1]], word) for word in words]
        variables |= {"KUBERNETES_SERVICE_HOST": GATEWAY, "KUBERNETES_SERVICE_PORT": str(PORT)}
        variables |= {key: os.environ[key] for key in ("PATH", "PYTHONPATH", "RESHARD_THREADS")}
        # This stands for the image's /tmp.
        variables.setdefault("RESHARD_RUNTIME_DIR", "/run/tmp")
        script = ["mount -t tmpfs none /run", "mount -t tmpfs none /var/lib"]
        for it in container["volumeMounts"]:
            options = "bind,ro" if it.get("readOnly") else "bind"
            script += [f"mount --mkdir -o {options} {self.volumes[it['name']]} {it['mountPath']}"]
        if container.get("securityContext", {}).get("readOnlyRootFilesystem"):
            script += [f"mount -o remount,bind,ro {it}" for it in ("/run", "/var/lib", "/")]
        # Any user must be able to read this machine's Python, as it could an image's.
        user, reading = self.spec["securityContext"].get("runAsUser", 0), "-all,+dac_read_search"
        rights = f"--inh-caps={reading} --ambient-caps={reading} --bounding-set={reading}"
        script += [f"exec setpriv --reuid={user} --regid={user} --clear-groups {rights} {shlex.join(words)}"]
        command = [*self.host.enter, "unshare", "--mount", "sh", "-ec", "\n".join(script)]
        return subprocess.Popen(command, env=variables, text=True, **streams)

    def _value(self, variable):
        match variable.get("valueFrom"):
            case {"fieldRef": {"fieldPath": path}}:
                fields = {"metadata.name": self.name, "spec.nodeName": self.spec["nodeName"]}
                return (fields | {"status.podIP": self.host.address})[path]
            case {"secretKeyRef": {"name": name, "key": key}}:
                return secret(self.api, name)[key]
        return variable["value"]

    def _volume(self, volume):
        folder, files = Path(f"pods/{self.uid}/{volume['name']}"), {}
        match volume:
            case {"hostPath": {"path": path}}:
                folder = Path(f"machines/{self.spec['nodeName']}{path}")
            case {"persistentVolumeClaim": {"claimName": claim}}:
                folder = self._claimed(claim)
            case {"ephemeral": _}:
                folder = self._claimed(f"{self.name}-{volume['name']}")
            case {"secret": {"secretName": name}}:
                files = secret(self.api, name)
            case {"projected": {"sources": sources}}:
                files = {name: text for it in sources for name, text in self._projected(it).items()}
        folder.mkdir(parents=True, exist_ok=True)
        for name, text in files.items():
            (folder / name).write_text(text)
        if "emptyDir" in volume:
            folder.chmod(0o777)
        elif "hostPath" not in volume and (group := self.spec["securityContext"].get("fsGroup")):
            os.chown(folder, 0, group)
            folder.chmod(0o2775)
        return folder.absolute()

    def _claimed(self, claim):
        return Path(
            "volumes", self.api.call("GET", f"{HERE}/persistentvolumeclaims/{claim}")["spec"]["volumeName"]
        )

    def _projected(self, source):
        match source:
            case {"serviceAccountToken": {"path": path}}:
                request = f"{HERE}/serviceaccounts/{self.spec['serviceAccountName']}/token"
                return {path: self.api.call("POST", request, {"spec": {}})["status"]["token"]}
            case {"configMap": {"name": name}}:
                return self.api.call("GET", f"{HERE}/configmaps/{name}")["data"]
        return {}

    def passes(self, container, probe):
        if probe not in container:
            return True
        get = container[probe]["httpGet"]
        port = {it["name"]: it["containerPort"] for it in container.get("ports", [])}.get(
            get["port"], get["port"]
        )
        try:
            PROBES.open(
                f"{get['scheme'].lower()}://{self.host.address}:{port}{get['path']}", timeout=60
            ).close()
        except OSError:
            return False
        return True

    def _report(self, phase, is_ready):
        if self._status != (phase, is_ready):
            ready = {
                "type": "Ready",
                "status": str(is_ready),
                "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime()),
            }
            patch = {"metadata": {"uid": self.uid}, "status": {"phase": phase, "conditions": [ready]}}
            # The pod may be gone.
            with contextlib.suppress(urllib.error.HTTPError):
                self.api.call("PATCH", f"{HERE}/pods/{self.name}/status", patch)
                self._status = (phase, is_ready)


def secret(api, name):
    data = api.call("GET", f"{HERE}/secrets/{name}")["data"]
    return {key: base64.b64decode(value).decode() for key, value in data.items()}
