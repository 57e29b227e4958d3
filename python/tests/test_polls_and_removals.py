"""A poll gives nothing of a version that was removed since the last one."""

import numpy as np
import pytest
from faults.rig import PATIENCE, publish, until

import reshard


@pytest.mark.parametrize("has_node", [False, True])
def test_a_poll_drops_the_version_that_was_removed_since_the_last(store, model, has_node):
    for value in (1, 2):
        publish(store, model, value)
    with reshard.connect(node=has_node) as own:
        out = np.zeros(1024, np.int32)
        watcher, other = (own.reader(model, [reshard.Shard("w", it)]) for it in (out, out.copy()))
        for staged in watcher.stage(after=1), other.stage(2):
            with staged:
                staged._native.set_aside()
        store.remove(model, 2)
        publish(store, model, 3)
        assert watcher.fetch(after=1, timeout=PATIENCE) == 3 and set(out) == {3}
        with pytest.raises(reshard.NotFound):
            other.fetch(2, timeout=PATIENCE)


def test_a_poll_that_never_waits_is_told_of_a_removal_too(store, model):
    publish(store, model, 1)
    with reshard.connect() as own:
        reader = own.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])

        def poll():
            try:
                with reader.stage(1, timeout=0) as staged:
                    staged._native.set_aside()
                    return staged.version
            except (reshard.Timeout, reshard.NotFound) as error:
                return type(error)

        until(lambda: poll() == 1, "the version")
        store.remove(model, 1)
        until(lambda: poll() is reshard.NotFound, "the news of its removal")


def test_a_poll_does_not_raise_for_a_version_that_has_come_and_gone(store, model):
    with reshard.connect() as own:
        reader = own.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])
        with pytest.raises(reshard.Timeout):
            reader.fetch(after=0, timeout=0)
        with store.writer(model, [reshard.Shard("other", np.zeros(4))]) as mistake:
            mistake.publish().wait()
        until(reader._native.misfit, "the poll's work to fail")
        store.remove(model, 1)
        publish(store, model, 2)
        assert reader.fetch(after=0, timeout=PATIENCE) == 2
