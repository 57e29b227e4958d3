"""An S3 server for an `isolated` test."""

import json
import os
import subprocess

from .network import ROOT, run, until

ARCHIVE = "s3://test/run"


def start(host):
    """Set the variables that lead to it, at this address of the test's own."""
    os.environ.update(
        AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="secret", AWS_EC2_METADATA_DISABLED="true"
    )
    os.environ["AWS_ENDPOINT_URL"] = f"http://{host}:8333"
    os.mkdir("/run/s3")
    with open("s3.log", "w") as log:
        subprocess.Popen(
            [ROOT / "testing/s3-server", "/run/s3", f"-s3.ip.bind={host}"], stdout=log, stderr=log
        )


def make_bucket():
    command = "curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user test:secret --request PUT --data"
    command = [*command.split(), "", f"{os.environ['AWS_ENDPOINT_URL']}/test"]
    until("the bucket is there", lambda: subprocess.run(command).returncode == 0)


def versions(model, archive=ARCHIVE):
    listed = json.loads(run("reshard", "archive", "ls", archive, model, "--json"))
    return sorted(it["version"] for it in listed)
