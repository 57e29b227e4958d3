"""Readers whose arrays hold a version already."""

import numpy as np
import pytest

import reshard
from reshard import Shard

#: That of the linear sums.
PRIME = 0x4F1BBCDCBFA53E57


@pytest.fixture
def versions(store, model):
    """Two versions that differ in 1% of their elements. The first is pinned as "base"."""
    weights = np.random.default_rng(0).integers(1 << 60, size=(2048, 1024))
    with store.writer(model, [Shard("w", weights)]) as writer:
        first = weights.copy()
        writer.publish(pin="base").wait()
        weights.reshape(-1)[::100] += 1
        writer.publish().wait()
    return first[:, 512:].copy(), weights[:, 512:]


def share_pulled(store, model, array, expected, **options):
    with store.reader(model, [Shard("w", array, (0, 512))], **options) as reader:
        assert reader.version is None
        if options.get("mirror"):
            array[:] = 0
        assert reader.fetch() == 2
        np.testing.assert_array_equal(array, expected)
        return reader.last_read.received_bytes / array.nbytes


@pytest.mark.parametrize("mirror", [False, True])
def test_a_reader_pulls_only_the_changes_and_the_pieces_that_differ(store, model, versions, mirror):
    first, second = versions
    assert share_pulled(store, model, first.copy(), second, assume="base", mirror=mirror) < 0.02
    assert share_pulled(store, model, second.copy(), second, assume=2, mirror=mirror) == 0
    first[1000, 7] ^= 1
    # A mirror gets that piece when it opens, and not in the read.
    assert (0 if mirror else 0.02) < share_pulled(store, model, first, second, assume=1, mirror=mirror) < 0.3


@pytest.mark.parametrize("assume", [2, 9, "absent"])
def test_a_wrong_guess_costs_a_whole_read_and_a_warning(store, model, versions, assume, caplog):
    assert share_pulled(store, model, *versions, assume=assume) == 1
    assert "that it assumed" in caplog.text


@pytest.mark.parametrize("fits", [1, 2])
def test_a_checkpoint_that_is_made_to_have_either_versions_sums_is_found_out(store, model, fits):
    weights = np.random.default_rng(0).integers(1 << 60, size=(2048, 1024))
    with store.writer(model, [Shard("w", weights)]) as writer:
        for version in (1, 2):
            weights[3, 600] += 1
            assert writer.publish().wait() == version
            if version == fits:
                crafted = weights[:, 512:].copy()
    crafted[3, 3] += PRIME
    assert share_pulled(store, model, crafted, weights[:, 512:], assume=1) == 1


def test_assume_is_a_number_or_a_pin(store, model):
    with pytest.raises(reshard.InvalidArgument, match="assume"):
        store.reader(model, [Shard("w", np.zeros(4))], assume=1.5)
