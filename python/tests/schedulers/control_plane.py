"""Kubernetes's own etcd, API server, controllers and scheduler."""

import json
import os
import secrets
import ssl
import subprocess
import urllib.request
from pathlib import Path

from .network import GATEWAY, run, until

PORT = 6443
CONTROLLERS = (
    "daemonset,deployment,disruption,ephemeral-volume,garbagecollector,job,persistentvolume-binder,"
    "pvc-protection,replicaset,root-ca-cert-publisher,serviceaccount,statefulset"
)


def start(program, flags):
    with open(f"{program}.log", "w") as log:
        subprocess.Popen([program, *flags.split()], stdout=log, stderr=log)


class ControlPlane:
    """It sets $KUBECONFIG."""

    def __init__(self):
        self._token = secrets.token_hex()
        Path("tokens").write_text(f"{self._token},admin,admin,system:masters")
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout api.key -out api.crt"
        request += f" -subj /CN=api -addext subjectAltName=IP:{GATEWAY} -addext basicConstraints=CA:FALSE"
        run("openssl", *request.split())
        self._tls = ssl.create_default_context(cafile="api.crt")
        server = {"server": f"https://{GATEWAY}:{PORT}", "certificate-authority": "api.crt"}
        settings = {
            "clusters": [{"name": "it", "cluster": server}],
            "users": [{"name": "it", "user": {"token": self._token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        }
        Path("kubeconfig").write_text(json.dumps(settings))
        os.environ["KUBECONFIG"] = os.path.abspath("kubeconfig")

        start("etcd", "--data-dir=/run/etcd")
        start(
            "kube-apiserver",
            f"""--etcd-servers=http://127.0.0.1:2379 --advertise-address={GATEWAY} --secure-port={PORT}
            --tls-cert-file=api.crt --tls-private-key-file=api.key --token-auth-file=tokens
            --authorization-mode=RBAC --service-cluster-ip-range=198.51.100.0/24
            --service-account-issuer=test --service-account-key-file=api.crt
            --service-account-signing-key-file=api.key --disable-admission-plugins=TaintNodesByCondition""",
        )
        until("the API server is ready", self._is_ready)
        common = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0 --kube-api-qps=200"
        start(
            "kube-controller-manager",
            f"{common} --root-ca-file=api.crt --controllers={CONTROLLERS} --pvclaimbinder-sync-period=1s",
        )
        # The scheduler can miss the claim that a pod waits for, and would look again only after five minutes.
        start("kube-scheduler", f"{common} --pod-max-in-unschedulable-pods-duration=1s")

    def _is_ready(self):
        try:
            return self._send("GET", "/readyz") and self.call("GET", "namespaces/default")
        except OSError:
            return False

    def call(self, method, path, body=None):
        """A request below /api/v1."""
        return json.loads(self._send(method, f"/api/v1/{path}", body))

    def _send(self, method, path, body=None):
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": kind}
        data = body and json.dumps(body).encode()
        request = urllib.request.Request(f"https://{GATEWAY}:{PORT}{path}", data, headers, method=method)
        with urllib.request.urlopen(request, context=self._tls, timeout=60) as answer:
            return answer.read()
