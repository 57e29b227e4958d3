"""What the leader takes for a holder's death. These cases need a kernel, so they share one wait."""

import signal
import subprocess
import sys
import time
from types import SimpleNamespace

from known import known_bug

from .clock import Clock
from .rig import HERE, PATIENCE, Remote, publish, shell, until, within

HOLD = "held = store.hold('m')\nheld.version"
LOAD = """import reshard.torch
loading = iter(reshard.torch.iter_weights(store, 'm', spool=False, name='loads'))
next(loading)
store.latest('m')"""


class Holders:
    """Processes that hold one version each, by the name of their case."""

    def __init__(self, cluster) -> None:
        self.cluster, self.store, self.cases = cluster, cluster.connect(), {}

    def add(self, case: str, holder: Remote, node: bool = True, how: str = HOLD) -> Remote:
        version = publish(self.store, "m", len(self.cases))
        assert holder(f"store = reshard.connect(node={node})\n{how}") == str(version)
        self.cases[version] = case
        return holder

    def silent(self) -> dict[str, bool]:
        """The cases that still have their holds."""
        holds = until(self.cluster.status, "a status")["holds"]
        return {self.cases[it["version"]]: it["silent_for_ever"] > 0 for it in holds}


def start_hosts(cluster, same_address, clones, small_disk) -> None:
    for it in same_address:
        it.address = "127.0.0.1:7400"
    original, clone = clones
    original.name = clone.name = "machine"
    original.socket, clone.socket = cluster.folder / "a/node.sock", cluster.folder / "b/node.sock"
    original.socket.parent.mkdir()
    small_disk.socket = cluster.folder / "small/node.sock"
    shell(f"cd {cluster.folder}; mkdir small; mount -t tmpfs -o nr_inodes=16,mode=700 none small")
    cluster.up([it for it in cluster.hosts if it is not clone and it.role != "bare"])
    until(lambda: all("has started" in it.log.read_text() for it in same_address), "both stagers")
    # Machines of one image give their own folders the same inode. Here the clone takes that folder over.
    shell(f"cd {cluster.folder}; mv a b; mkdir a; mv b/* a")
    cluster.up([clone])


def hold_beside_a_full_disk_and_restart_the_node(holders, host) -> None:
    # With no network, this holder can't go round its node.
    apart = SimpleNamespace(popen=lambda command, **how: host.popen(["unshare", "--net", *command], **how))
    holder = Remote(apart)
    shell(f"cd {host.socket.parent}; touch $(seq 16) || true")
    holders.add("its node's socket had a full disk", holder).process.send_signal(signal.SIGSTOP)
    host.stop()
    shell(f"cd {host.socket.parent}; rm [0-9]*")
    host.start()
    until(lambda: host.log.read_text().count("has started") == 2, "the new node")


def names(store) -> list[str]:
    return [it.name for it in store.readers("m", timeout=PATIENCE) if it.name != "loads"]


def hold_and_read_through_a_tunnel(holders, voter, far) -> subprocess.Popen:
    far.run(f"ip addr add {voter.ip}/32 dev lo")
    tunnel = far.popen([sys.executable, HERE / "tunnel.py", voter.address], stdout=subprocess.PIPE)
    assert tunnel.stdout.readline()
    lives = holders.add("its tunnel has died", Remote(far))
    clock, exits = Clock(far), Remote(far)
    opening = (
        "reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))], name={!r})\n0"
    )
    # An exit waits only 2.5 s for the leader. One that didn't wait would come in the pause after a report.
    clock.slow_down_at(time.monotonic())
    assert [lives(opening.format("lives")), exits(opening.format("exits"))] == ["0", "0"]
    until(lambda: names(holders.store) == ["exits", "lives"], "both readers")
    # With no lifeline, it must say itself that it has ended. Silence would take longer.
    exits.process.stdin.close()
    exits.process.wait()
    assert names(holders.store) == ["lives"]
    return tunnel


def test_only_a_holders_own_death_ends_its_hold(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"] + ["stager"] * 7 + ["bare"] * 3)
    stagers, (reset, far, bare) = cluster.of("stager"), cluster.of("bare")
    same_address, clones, (small_disk, dying, stopping) = stagers[:2], stagers[2:4], stagers[4:]
    start_hosts(cluster, same_address, clones, small_disk)
    holders = Holders(cluster)
    holders.store.configure("m", retain=1, timeout=PATIENCE)
    dead = holders.add("dead", Remote(bare), node=False)
    holders.add("its connections are reset", Remote(reset), node=False)
    holders.add("reset in the middle of a load", Remote(reset), node=False, how=LOAD)
    had_lifelines = time.monotonic()
    holders.add("cut off, and another stager has its node's address", Remote(same_address[0]))
    holders.add("cut off, and its node has a clone", Remote(clones[0]))
    cases = {"paused, and its node has died": dying, "removed, and its node has stopped": stopping}
    paused = []
    for case, host in cases.items():
        paused.append(holders.add(case, Remote(host)).process)
        paused[-1].send_signal(signal.SIGSTOP)
    holders.store.remove("m", max(holders.cases), timeout=PATIENCE)
    tunnel = hold_and_read_through_a_tunnel(holders, cluster.hosts[0], far)
    hold_beside_a_full_disk_and_restart_the_node(holders, small_disk)

    # A busy machine may need a second round of renewals for the lifelines.
    time.sleep(max(0, had_lifelines + 7 - time.monotonic()))
    rule = "type filter hook input priority 0; meta l4proto tcp reject with tcp reset;"
    reset.run("nft -f -", f"table ip wall {{ chain i {{ {rule} }}; }}")
    cluster.cut([same_address[0], clones[0]])
    dying.stop()
    stopping.stop(signal.SIGTERM)
    tunnel.kill()
    tunnel.wait()
    assert names(holders.store) == ["lives"]

    # The leader has probed the idle lifelines by then, and this hold ends after the others' would.
    until(lambda: holders.silent().get("its connections are reset", True), "a hold to fall silent")
    dead.process.kill()
    until(lambda: "dead" not in holders.silent(), "the dead holder's hold to end")
    assert [it.poll() for it in paused] == [None, None], "something has killed a paused holder"
    assert holders.silent() == {case: True for case in holders.cases.values() if case != "dead"}


def test_400_holds_fit_in_1024_descriptors(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    publish(cluster.connect(), "m", 7)
    holder = Remote(cluster.hosts[1])
    holder("import os, resource\nresource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))")
    taken = holder(
        "store = reshard.connect()\nheld = [store.hold('m', timeout=30) for _ in range(400)]\nlen(held)"
    )
    assert taken == "400"
    assert int(holder("len(os.listdir('/proc/self/fd'))")) < 900


def test_a_stopping_node_keeps_its_token_for_as_long_as_it_takes_holds(make_cluster):
    cluster = make_cluster(["voter", "store", "store"], slow_disks=True).up()
    host = cluster.hosts[2]
    folder = host.socket.with_name(f"{host.socket.name}.holds")
    publish(cluster.connect(), "m", 1)
    (token,) = until(lambda: list(folder.glob("token.*")), "a token")
    host.slow_file.write_text("500")
    host.node.terminate()
    until(lambda: not token.exists() or not host.socket.exists(), "the node to give up either")
    assert not host.socket.exists(), "its next process couldn't end a hold that it takes now"


@known_bug("stagers-upgrade-strands-a-dead-workers-hold", AssertionError, r"\['dead', 'lives'\] ==")
def test_a_hold_ends_if_its_reader_dies_while_its_node_gets_a_new_id(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    holders, host = Holders(cluster), cluster.hosts[2]
    dead, _lives = holders.add("dead", Remote(host)), holders.add("lives", Remote(host))
    host.stop()
    dead.process.kill()
    dead.process.wait()
    (token,) = host.socket.with_name(f"{host.socket.name}.holds").glob("token.*")
    token.unlink()
    cluster.up([host])
    # This hold ends after the first would.
    holders.add("dies later", Remote(host)).process.kill()
    until(lambda: "dies later" not in holders.silent(), "the later hold to end")
    assert list(holders.silent()) == ["lives"]


@known_bug("hold-without-a-claim-outlives-its-close", AssertionError, r"these stay: \['closed'\]")
def test_a_hold_that_was_taken_beside_a_full_disk_ends_when_it_is_closed(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"])
    holders, host = Holders(cluster.up(cluster.hosts[:2])), cluster.hosts[2]
    host.socket = cluster.folder / "small/node.sock"
    shell(f"cd {cluster.folder}; mkdir small; mount -t tmpfs -o nr_inodes=16,mode=700 none small")
    cluster.up([host])
    shell(f"cd {host.socket.parent}; touch $(seq 16) || true")
    holder = holders.add("closed", Remote(host))
    host.stop()
    shell(f"cd {host.socket.parent}; rm [0-9]*")
    cluster.up([host])
    assert holder("held.close()") == "None"
    assert within(10, lambda: not holders.silent()), f"these stay: {list(holders.silent())}"
