"""A team's quota, from the command line to the trainer's error."""

import json
import subprocess
import sys

import numpy as np
import pytest

import reshard


def command(url, *words):
    words = [sys.executable, "-m", "reshard", *words, "--json", "--url", url]
    done = subprocess.run(words, stdout=subprocess.PIPE)
    return done.returncode or json.loads(done.stdout)


def test_a_team_at_its_quota_is_refused_loses_nothing_and_gets_out(cluster, model):
    models, name, array = f"{model}/*", f"{model}/policy", np.zeros(1000, np.uint8)
    team = command(cluster.url, "credential", "issue", "writer", "--models", models, "--quota", "2kB")["url"]
    assert command(team, "quota", models, "1TB") == command(team, "quota", models, "--remove") == 7
    with reshard.connect(team) as store:
        store.configure(name, retain=2)
        writer = store.writer(name, [reshard.Shard("w", array)])
        for version in range(1, 5):
            array[0] = version
            assert writer.publish().wait() == version
        store.pin(name, 3, "best")
        array[0] = 5
        with pytest.raises(reshard.Full, match=r"over the quota.*unpin") as refused:
            writer.publish().wait()
        assert refused.value.code == "over_quota"
        writer.close()
        with pytest.raises(reshard.Full, match="over the quota"):
            store.writer(f"{model}/second", [reshard.Shard("w", array)])
        assert [store.get(name, "w", version=version)[0] for version in (3, 4)] == [3, 4]
        assert command(team, "quota") == [{"models": [models], "limit_bytes": 2000, "used_bytes": 2000}]
        store.unpin(name, "best")
        with store.writer(name, [reshard.Shard("w", array)]) as writer:
            assert writer.publish().wait() == 5
        assert store.get(name, "w")[0] == 5
        command(cluster.url, "quota", models, "3kB")
        with store.writer(f"{model}/second", [reshard.Shard("w", array)]) as writer:
            assert writer.publish().wait() == 1
    command(cluster.url, "quota", models, "--remove")
    assert command(cluster.url, "quota", models) == []


@pytest.mark.parametrize("name", ["missing/team.url", "", "missing/", "n" * 256])
def test_a_credential_that_cannot_be_written_sets_no_quota(cluster, model, tmp_path, name):
    words = ["issue", "writer", "--models", f"{model}/*", "--quota", "2kB", "--out", f"{tmp_path}/{name}"]
    assert command(cluster.url, "credential", *words) == 2
    assert model not in json.dumps(command(cluster.url, "quota"))
