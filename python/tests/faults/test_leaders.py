"""A leader that runs, and can't do its work."""

import contextlib
import os
import signal
import time

from .rig import PATIENCE, Remote, publish, until


def test_a_leader_whose_log_nobody_reads_serves_and_steps_down(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2)
    pipes = {}
    for host in cluster.of("catalog"):
        # A failed test's logs are read, which would never end on a pipe.
        host.log = host.log.with_suffix(".pipe")
        os.mkfifo(host.log)
        pipes[host] = os.open(host.log, os.O_RDWR | os.O_NONBLOCK)
    store, old = cluster.up().connect(), cluster.leader()
    for pipe in pipes.values():
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"\n")

    old.node.send_signal(signal.SIGSTOP)
    until(lambda: cluster.leader() is not old, "an election")
    old.node.send_signal(signal.SIGCONT)
    assert publish(store, "m", 1) == 1
    assert cluster.connect(f"{cluster.url.split('@')[0]}@{old.address}").latest("m", timeout=PATIENCE) == 1
    until(cluster.is_healthy, "all voters to follow")


def test_a_leader_that_large_packets_do_not_reach_is_replaced(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store = cluster.connect()
    publish(store, "m", 1)
    holds = [store.hold("m", timeout=PATIENCE) for _ in range(200)]
    old = cluster.leader()
    rule = "table ip mtu { chain i { type filter hook input priority 0; meta length > 1400 drop; }; }"
    old.run("nft -f -", rule)

    def is_replaced():
        return any("MTU" in it and old.address in it for it in cluster.status().get("problems", ()))

    until(is_replaced, "another leader to name the link")
    assert publish(store, "m", 2, meta="x" * 2000) == 2
    assert [(it["holds"], it["silent"]) for it in until(cluster.status, "a status")["holds"]] == [
        (len(holds), 0)
    ]


def test_a_reset_connection_ends_no_group_while_a_follower_is_silent(make_cluster):
    cluster = make_cluster(["catalog"] * 5 + ["store", "store", "bare"]).up()
    host, leader = cluster.hosts[-1], cluster.leader()
    followers = [it for it in cluster.of("catalog") if it is not leader]
    # After the leader, a client turns to the next voter of its URL.
    addresses = ",".join(it.address for it in [leader, *followers])
    trainer = Remote(host)
    trainer(f"store = reshard.connect('{cluster.url.split('@')[0]}@{addresses}', node=False)\n0")
    trainer("writer = store.writer('m', [reshard.Shard('w', np.zeros(4))])\n0")
    assert trainer("writer.publish().wait()") == "1"

    followers[0].node.send_signal(signal.SIGSTOP)
    connections = host.run(f"ss -Htn state established dst {leader.ip}").splitlines()
    ports = ",".join(line.split()[2].rsplit(":")[-1] for line in connections)
    for end, match in (host, f"ip saddr {leader.ip} tcp dport"), (leader, f"ip saddr {host.ip} tcp sport"):
        reset = f"{match} {{ {ports} }} tcp flags & rst == 0 reject with tcp reset;"
        end.run("nft -f -", f"table ip once {{ chain i {{ type filter hook input priority 0; {reset} }}; }}")
    # The group would have been ended by now.
    time.sleep(15)
    assert trainer("writer.publish().wait()") == "2"


def test_a_leader_that_nobody_can_connect_to_is_replaced(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    publish(cluster.connect(), "m", 1)
    old = cluster.leader()
    old.run(
        "nft -f -", "table ip wall { chain i { type filter hook input priority 0; tcp dport 7400 drop; }; }"
    )
    assert publish(cluster.connect(), "m", 2) == 2
    old.run("nft delete table ip wall")
    until(cluster.is_healthy, "all voters to follow")
