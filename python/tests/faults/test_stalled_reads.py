"""A store whose disk is slow to give back what a commit rests on."""

from .rig import PATIENCE, publish


def test_a_revert_waits_for_a_disk_whose_reads_stall(make_cluster):
    cluster = make_cluster(["voter", "store"], slow_disks=True).up()
    store = cluster.connect()
    assert [publish(store, "m", value, 1 << 16) for value in (1, 2)] == [1, 2]
    # A read counts as stuck after 2 s, and the disk as hung after 10 s.
    cluster.hosts[1].slow_file.with_suffix(".slow.reads").write_text("4000")
    assert store.revert("m", 1, timeout=PATIENCE) == 3
