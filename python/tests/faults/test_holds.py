"""What the leader takes for a holder's death."""

import signal
import subprocess
import sys
import time
from types import SimpleNamespace

from .clock import Clock
from .rig import HERE, PATIENCE, Remote, publish, shell, until


def test_a_holder_whose_connections_are_reset_keeps_its_version_and_a_dead_one_does_not(make_cluster):
    cluster = make_cluster(["voter", "store", "bare", "bare"]).up()
    store, holders = cluster.connect(), [Remote(it) for it in cluster.of("bare")]
    for version, holder in enumerate(holders, 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect(node=False).hold('m')\nheld.version") == str(version)
    # A busy machine may need a second round of renewals for the lifelines.
    time.sleep(7)
    reset = "meta l4proto tcp reject with tcp reset;"
    rule = f"table ip wall {{ chain i {{ type filter hook input priority 0; {reset} }}; }}"
    cluster.hosts[2].run("nft -f -", rule)

    def held():
        return {it["version"]: it["silent"] for it in until(cluster.status, "a status")["holds"]}

    # The leader has probed the idle lifeline by then, and the second hold ends later than the first would.
    until(lambda: held().get(1, 1), "the first hold to fall silent")
    holders[1].process.kill()
    until(lambda: held().keys() <= {1}, "the dead holder's hold to end")
    assert held() == {1: 1}


def check_first_hold_outlasts(cluster, second_holder):
    def held():
        return {it["version"] for it in until(cluster.status, "a status")["holds"]}

    # The second holder has its lifeline by then, and its hold ends later than the first would.
    time.sleep(7)
    second_holder.process.kill()
    until(lambda: 2 not in held(), "the dead holder's hold to end")
    assert 1 in held()


def check_a_cut_ends_no_hold(cluster, cut_off, bare):
    store, holders = cluster.connect(), [Remote(cut_off), Remote(bare)]
    for version, holder in enumerate(holders, 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect().hold('m')\nheld.version") == str(version)
    cluster.cut([cut_off])
    check_first_hold_outlasts(cluster, holders[1])


def test_a_stager_does_not_end_the_holds_of_another_that_has_its_address(make_cluster):
    cluster = make_cluster(["voter", "store", "stager", "stager", "bare"])
    cut_off, twin, bare = cluster.hosts[2:]
    cut_off.address = twin.address = "127.0.0.1:7400"
    cluster.up()
    until(lambda: all("has started" in it.log.read_text() for it in (cut_off, twin)), "both stagers")
    check_a_cut_ends_no_hold(cluster, cut_off, bare)


def test_a_stager_does_not_end_the_holds_of_its_clone_on_the_same_machine(make_cluster):
    cluster = make_cluster(["voter", "store", "stager", "stager", "bare"])
    cut_off, twin, bare = cluster.hosts[2:]
    cut_off.name = twin.name = "machine"
    cut_off.socket, twin.socket = cluster.folder / "a/node.sock", cluster.folder / "b/node.sock"
    cut_off.socket.parent.mkdir()
    cluster.up(cluster.hosts[:3])
    # Machines of one image give their own folders the same inode. Here the twin takes that folder over.
    shell(f"cd {cluster.folder}; mv a b; mkdir a; mv b/* a")
    cluster.up([twin])
    check_a_cut_ends_no_hold(cluster, cut_off, bare)


def test_a_node_whose_sockets_disk_is_full_serves_holds_and_they_outlast_its_restart(make_cluster):
    cluster = make_cluster(["voter", "store", "stager", "bare"])
    host, bare = cluster.hosts[2:]
    disk = cluster.folder / "small"
    shell(f"mkdir {disk}; mount -t tmpfs -o nr_inodes=16,mode=700 none {disk}")
    host.socket = disk / "node.sock"
    # With no network, this holder can't go round its node.
    apart = SimpleNamespace(popen=lambda command, **how: host.popen(["unshare", "--net", *command], **how))
    store, holders = cluster.up().connect(), [Remote(apart), Remote(bare)]
    shell(f"cd {disk}; touch $(seq 16) || true")
    for version, holder in enumerate(holders, 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect().hold('m')\nheld.version") == str(version)
    holders[0].process.send_signal(signal.SIGSTOP)
    host.stop()
    shell(f"cd {disk}; rm [0-9]*")
    cluster.up([host])
    check_first_hold_outlasts(cluster, holders[1])


def test_the_death_of_a_tunnel_is_not_that_of_its_reader(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "bare", "bare"]).up()
    store, voter, (far, near) = cluster.connect(), cluster.hosts[0], cluster.of("bare")
    far.run(f"ip addr add {voter.ip}/32 dev lo")
    tunnel = far.popen([sys.executable, HERE / "tunnel.py", voter.address], stdout=subprocess.PIPE)
    assert tunnel.stdout.readline()
    holders = [Remote(far), Remote(near)]
    clock = Clock(far)
    holders.append(Remote(far))
    for version, holder in enumerate(holders[:2], 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect().hold('m')\nheld.version") == str(version)
    opening = (
        "reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))], name={!r})\n0"
    )
    # An exit waits only 2.5 s for the leader. One that didn't wait would come in the pause after a report.
    clock.slow_down_at(time.monotonic())
    assert [holders[0](opening.format("lives")), holders[2](opening.format("exits"))] == ["0", "0"]

    def names():
        return [it.name for it in store.readers("m", timeout=PATIENCE)]

    until(lambda: names() == ["exits", "lives"], "both readers")
    # With no lifeline, it must say itself that it has ended.
    holders[2].process.stdin.close()
    until(lambda: names() == ["lives"], "the reader that has exited to leave")
    tunnel.kill()
    check_first_hold_outlasts(cluster, holders[1])
    assert names() == ["lives"]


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
