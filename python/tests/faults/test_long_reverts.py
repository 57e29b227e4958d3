"""A revert takes as long as its stores need to read the version back, which may be minutes."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

from reshard._arguments import ASK_TIMEOUT

from .rig import COMMAND, publish


def test_a_revert_is_given_longer_than_a_question_to_the_catalog(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, slow = cluster.connect(), cluster.of("store")[0].node
    store.configure("m", retain=4)
    assert [publish(store, "m", value) for value in (1, 2)] == [1, 2]
    # A paused store stands in for one that has much to read.
    slow.send_signal(signal.SIGSTOP)
    command = [*COMMAND, "revert", "m", "1", "--url", cluster.url]
    environment = os.environ | {"RESHARD_SOCKET": str(cluster.folder / "none.sock")}
    with ThreadPoolExecutor() as pool:
        call = pool.submit(store.revert, "m", 1)
        ran = pool.submit(subprocess.check_call, command, env=environment)
        ended = wait([call, ran], timeout=ASK_TIMEOUT + 5).done
        slow.send_signal(signal.SIGCONT)
        assert [it.exception() for it in ended] == []
        assert call.result() in (3, 4) and ran.result() == 0
    assert store.latest("m") == 4
