"""Trainers that replace each other while the catalog changes its leader, or is forced."""

import signal

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, publish, until


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_an_election_keeps_every_claim_and_a_force_ends_it(make_cluster):
    from trainers import WAYS, Race

    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    ways = [(way, seed) for way in WAYS for seed in range(3)]
    races = [Race(cluster.connect, f"{way}-{seed}", way, f"{way}-{seed}") for way, seed in ways]
    for race in races:
        race.advance(3)
    (leader := cluster.leader()).stop()
    for race in races:
        race.advance(3)

    survivor = cluster.leader()
    for voter in survivor, *(it for it in cluster.of("catalog") if it not in (leader, survivor)):
        voter.stop(signal.SIGTERM)
    cluster.force(survivor)
    survivor.start()
    until(lambda: cluster.status().get("numbers_above"), "the forced catalog")
    store = cluster.connect()
    for race in races:
        race.owner = None
        race.advance()
        assert not race.last or store.get(race.model, "w", "last", timeout=PATIENCE)[0] == race.last
    assert any(race.last for race in races)


def test_a_claim_waits_for_the_pin_that_the_last_trainers_commit_has_yet_to_move(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], slow_disks=True).up()
    old, new, weights = cluster.connect(), cluster.connect(), np.arange(1 << 19)
    gates = [host.slow_file.with_suffix(".slow.gate") for host in cluster.of("store")]
    writer = old.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    writer.publish(pin="last").wait(PATIENCE)
    for gate in gates:
        gate.touch()
    weights[0] += 1
    assert writer.publish(pin="last", move_pin=True).wait(PATIENCE, saved=False) == 2

    def waits_for_the_saving():
        with pytest.raises(reshard.Timeout) as timeout:
            new.claim("m", timeout=1)
        return "version 2" in str(timeout.value)

    until(waits_for_the_saving, "the claim to be logged")
    for gate in gates:
        gate.unlink()
    new.claim("m", timeout=PATIENCE)
    assert new.info("m", "last", timeout=PATIENCE).version == 2


def test_a_dead_trainers_claim_that_is_still_on_its_way_locks_no_successor_out(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], slow_disks=True).up()
    dead, live, voter = cluster.connect(), cluster.connect(), cluster.hosts[0]
    voter.slow_file.write_text("3000")
    with pytest.raises(reshard.Timeout):
        dead.claim("m", timeout=1)
    voter.slow_file.unlink()
    live.claim("m", timeout=PATIENCE)
    assert publish(live, "m", 1) == 1
