"""Ranks of two launches that have one run name."""

from .rig import PATIENCE, Remote, until, within

OPEN = """
shards = [reshard.Shard("w", np.full(1, {value}), ({rank},), (2,))]
place = dict(rank={rank}, world_size=2, launch="{launch}", run="job")
writer = reshard.connect().writer("m", shards, **place, timeout={timeout})
writer.publish(step=1).wait()"""


def waiting(cluster):
    """The ranks that each opening group lacks."""
    groups = cluster.status().get("groups", ())
    return sorted(it["waiting_for"] for it in groups if it["phase"] == "opening")


def test_a_leftover_with_the_new_ranks_run_step_and_environment_stays_out(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    store = cluster.connect()
    old, new = store.launch(), store.launch()
    leftover, first, second = map(Remote, cluster.hosts)
    leftover.send(OPEN.format(rank=1, value=1, launch=old, timeout=10 * PATIENCE))
    until(lambda: waiting(cluster) == [[0]], "the leftover")
    first.send(OPEN.format(rank=0, value=2, launch=new, timeout=10 * PATIENCE))
    until(lambda: waiting(cluster) == [[0], [1]], "two launches that wait apart")
    assert [second(OPEN.format(rank=1, value=2, launch=new, timeout=PATIENCE)), first.receive()] == ["1", "1"]
    assert store.get("m", "w").tolist() == [2, 2]


def test_a_dead_ranks_opening_does_not_end_a_launch_that_is_gathering(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"] * 3, ["--threads", "2"]).up()
    host = cluster.hosts[3]
    old, first, second = ranks = [Remote(it) for it in cluster.of("bare")]
    for rank in ranks:
        rank.send(f"store = reshard.connect(timeout={PATIENCE})\nstore.latest('m', timeout={PATIENCE})")
    assert {it.receive() for it in ranks} == {"None"}

    launch = cluster.connect().launch()

    def open_as(remote, rank):
        code = OPEN.format(rank=rank, value=1, launch=launch, timeout=5 * PATIENCE)
        remote.send(code.replace("reshard.connect()", "store"))

    def unacknowledged():
        return sum(int(line.split()[2]) for line in host.run("ss -Htn").splitlines())

    # The packets are lost on arrival, so the sender's kernel keeps sending them after its process has died.
    chain = f"chain i {{ type filter hook input priority 0; ip saddr {host.ip} drop; }}"
    for voter in cluster.of("voter"):
        voter.run("nft -f -", f"table ip lost {{ {chain}; }}")
    open_as(old, 0)
    within(0.5, unacknowledged)
    old.process.kill()
    old.process.wait()
    open_as(first, 0)
    until(lambda: waiting(cluster) == [[1]], "the new rank 0")
    for voter in cluster.of("voter"):
        voter.run("nft delete table ip lost")
    until(lambda: not unacknowledged(), "the old opening to arrive")
    open_as(second, 1)
    assert first.receive() == "1"
