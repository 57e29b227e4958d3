"""Trainers that replace each other while the catalog changes its leader, or is forced."""

import signal

import pytest

from .rig import PATIENCE, until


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
