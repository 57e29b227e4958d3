"""Thousands of changes at once."""

import resource
import threading
from concurrent.futures import ThreadPoolExecutor

from .rig import PATIENCE, publish


def test_thousands_of_pins_at_once_all_succeed(make_cluster):
    cluster = make_cluster(["voter"] * 3, slow_disks=True).up()
    store, count = cluster.connect(), 3000
    publish(store, "m", 1)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for host in cluster.hosts:
        host.slow_file.write_text("400")
    gate = threading.Barrier(count, timeout=PATIENCE)

    def pin(number):
        gate.wait()
        store.pin("m", 1, f"p{number}", timeout=PATIENCE)

    threading.stack_size(1 << 20)
    with ThreadPoolExecutor(count) as pool:
        calls = [pool.submit(pin, number) for number in range(count)]
    assert {str(it.exception()) for it in calls if it.exception()} == set()


def test_a_revert_that_waits_for_a_store_outlasts_any_number_of_other_changes(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, holder = cluster.connect(), cluster.hosts[2]
    publish(store, "m", 1)
    holder.stop()
    with ThreadPoolExecutor(65) as pool:
        revert = pool.submit(store.revert, "m", 1, timeout=3 * PATIENCE)
        list(pool.map(lambda count: store.configure("m", retain=count, timeout=PATIENCE), range(1, 9001)))
        holder.start()
        assert revert.result() == 2
