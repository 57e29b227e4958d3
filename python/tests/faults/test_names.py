"""Nodes that advertise names, and come back with each other's addresses before those names follow."""

import signal

from .rig import publish, shell, until


def test_the_cluster_returns_once_its_names_are_right(make_cluster, tmp_path):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2, named=True)
    hosts, names = cluster.hosts, tmp_path / "hosts"

    def update_names():
        """No line changes its length, so nobody reads a file that is cut short."""
        with names.open("r+") as file:
            file.write("".join(f"{it.ip} {it.name}\n" for it in hosts))

    names.touch()
    update_names()
    shell(f"mount --bind {names} /etc/hosts")
    publish(cluster.up().connect(), "m", 1)

    places = [(it.ip, it.enter) for it in hosts]
    for host in hosts:
        host.stop(signal.SIGTERM)
    for host in hosts:
        host.ip, host.enter = places[host.index - 2]
        host.start()
    callers = "ss -Htn state established sport = :7400"
    until(lambda: all(it.run(callers) for it in hosts[2:]), "calls for the voters to reach others")
    update_names()
    until(cluster.is_healthy, "a healthy cluster")
    assert publish(cluster.connect(), "m", 2) == 2
