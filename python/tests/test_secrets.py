"""A URL that is given in the wrong place doesn't come back in the error."""

import traceback

import numpy as np
import pytest

import reshard

MISTAKES = {
    "model": lambda store, model, url: store.info(url),
    "long model": lambda store, model, url: store.info(url + "x" * 600),
    "pin": lambda store, model, url: store.info(model, url),
    "tensor": lambda store, model, url: store.get(model, url),
    "socket": lambda store, model, url: reshard.connect(url, socket=url).hold(model, timeout=1),
    "timeout": lambda store, model, url: store.latest(model, timeout=url),
    "durability": lambda store, model, url: store.configure(model, durability=url),
    "shard": lambda store, model, url: store.reader(model, [reshard.Shard(url, np.zeros(1), offset=(0, 0))]),
    "index": lambda store, model, url: store.get(model, "w", index=url),
}


@pytest.mark.parametrize("place", MISTAKES)
def test_no_error_quotes_a_credential(cluster, store, model, place):
    with store.writer(model, [reshard.Shard("w", np.zeros(4))]) as writer:
        writer.publish().wait()
    secret = cluster.url.removeprefix("reshard://").partition("@")[0]
    with pytest.raises(reshard.Error) as raised:
        MISTAKES[place](store, model, cluster.url)
    assert secret[:20] not in "".join(traceback.format_exception(raised.value)) + repr(raised.value)
