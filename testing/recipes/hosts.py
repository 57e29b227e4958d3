"""The hosts of docs/operations/, made of namespaces, and their operator's shell."""

import json
import os
import re
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
HOSTS = [f"trainer-{index}" for index in range(10)] + ["infer-0", "infer-1"]
# The only edits to the guide's commands, which are for 96 hosts.
FEWER_HOSTS = {"..31}": "..9}", "..63}": "..1}"}
# It only ends a trial that would hang.
WAIT_SECONDS = 180


def run(script):
    subprocess.run(["bash", "-ec", script], check=True)


def until(what, happened):
    deadline = time.monotonic() + WAIT_SECONDS
    while not happened():
        assert time.monotonic() < deadline, f"this never happened: {what}"
        time.sleep(0.2)


def pages():
    """The guide's pages as one text, in which a page's title ends the last section of the page before."""
    return "".join(f"#{page.read_text()}" for page in sorted((REPOSITORY / "docs/operations").glob("*.md")))


def guide(heading):
    """The shell blocks under a heading of the guide."""
    text = pages()
    for many, few in FEWER_HOSTS.items():
        text = text.replace(many, few)
    section = re.search(rf"^##+ {re.escape(heading)}\n(.*?)(?=^##+ |\Z)", text, re.M | re.S)
    return re.findall(r"```sh\n(.*?)```", section[1], re.S)


def row(task, host):
    """The commands in a row of the guide's table of changes."""
    text = pages()
    cell = re.search(rf"^\| {re.escape(task)} \|(.*)\|$", text, re.M)[1]
    return "\n".join(re.findall(r"`(.*?)`", cell)).replace("HOST", host)


class Site:
    """It must be made in new network, mount and PID namespaces, which take everything with them."""

    def __init__(self):
        self.root = Path(os.environ["SITE"])
        run('mount -t tmpfs none "$SITE"; mkdir "$SITE/bin"; cp "$RESHARD" "$SITE/bin/reshard"')
        os.environ.update(
            HOME=str(self.root),
            PATH=f"{REPOSITORY}/testing/recipes/bin:{self.root}/bin:{os.environ['PATH']}",
            RESHARD_THREADS="2",
        )
        self.addresses = {host: f"192.0.2.{index + 1}" for index, host in enumerate(HOSTS)}
        (self.root / "hosts").write_text("".join(f"{ip} {host}\n" for host, ip in self.addresses.items()))
        (self.root / "shell").touch()
        run(f"""ip link set lo up; ip link add site type bridge; ip link set site up
                ip address add 192.0.2.254/24 dev site; mount --bind {self.root}/hosts /etc/hosts""")
        for host in HOSTS:
            self._boot(host)

    def _boot(self, host):
        home = self.root / host
        home.mkdir()
        script = f"""hostname {host}; cd {home}; mkdir etc work disk; mount --bind disk /var/lib
            mount -t overlay -o lowerdir=/etc,upperdir=etc,workdir=work none /etc
            mount --bind ../hosts /etc/hosts; mount -t tmpfs none /run; mount -t tmpfs none /var/log
            mount -t tmpfs none /opt; mkdir -p /opt/reshard/bin; mount --bind ../bin /opt/reshard/bin
            echo $$ >pid; echo; exec sleep infinity"""
        keeper = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "bash", "-ec", script], stdout=subprocess.PIPE
        )
        assert keeper.stdout.readline(), f"{host} didn't boot"
        run(f"""ip link add {host} type veth peer eth0 netns {keeper.pid}; ip link set {host} master site up
                ssh {host} 'ip link set lo up; ip link set eth0 up
                            ip address add {self.addresses[host]}/24 dev eth0'""")

    def shell(self, script, *, check=True):
        """Runs commands on trainer-0, with the variables and functions that earlier ones left."""
        state = self.root / "shell"
        whole = f"""set -e; . {state}; cd {REPOSITORY}; export RESHARD_RUNTIME_DIR=/run/operator
                    {script}
                    {{ declare -f; declare -p RESHARD_URL; }} >{state}.new; mv {state}.new {state}"""
        enter = ["nsenter", "--target", str(self._operator()), "--net", "--mount", "--uts"]
        ran = subprocess.run(
            [*enter, "bash", "-c", whole], capture_output=True, text=True, timeout=WAIT_SECONDS * 2
        )
        assert ran.returncode == 0 or not check, f"{script}\n{ran.stdout}{ran.stderr}"
        return ran

    def _operator(self):
        return int((self.root / "trainer-0/pid").read_text())

    def url(self, role):
        return (self.root / f"reshard-urls/{role}.url").read_text().strip()

    def folder(self, host):
        return self.root / host / "disk/reshard"

    def log(self, host):
        return (self.root / host / "log").read_text()

    def node_id(self, host):
        return json.loads((self.folder(host) / "node.json").read_text())["id"]

    def status(self):
        return json.loads(self.shell("reshard status --json --timeout 120").stdout)

    def voters(self):
        return sorted(voter["address"].split(":")[0] for voter in self.status()["voters"] if voter["voting"])

    def leader(self):
        return next(voter["address"].split(":")[0] for voter in self.status()["voters"] if voter["leader"])

    def wait_for_check(self):
        self.shell("until reshard status --check >/dev/null; do sleep 0.2; done")

    def crash(self, host):
        """Kills a host's node, which stays down until it is started."""
        run(f"ssh {host} 'rm /run/wanted; kill -KILL $(</run/reshard/pid); flock /run/service true'")

    def start(self, host):
        run(f"ssh {host} systemctl start reshard")

    def format(self, host, *flags):
        self.shell(f"reshard format {' '.join(flags)} {host}:7400 --timeout 120")

    def reboot(self, host):
        run(f"ssh {host} 'systemctl stop reshard; ! systemctl is-enabled reshard || systemctl start reshard'")

    def runs(self, host):
        return self.shell(f"ssh {host} flock --nonblock /run/service true", check=False).returncode != 0

    def lose_disk(self, host):
        self.crash(host)
        run(f"rm -r {self.folder(host)}")

    def lose_host(self, host):
        run(f"ip link set {host} down")
        self.lose_disk(host)
        (self.root / host / "pid").unlink()

    def back_up(self, host):
        run(f"ssh {host} 'systemctl stop reshard; cp -a /var/lib/reshard /var/lib/backup'")
        self.start(host)

    def restore(self, host):
        run(f"ssh {host} 'systemctl stop reshard; cd /var/lib; rm -r reshard; mv backup reshard'")
        self.start(host)
        self.format(host, "--restored")
