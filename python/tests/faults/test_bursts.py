"""More changes at once than the catalog remembers."""

import resource
import threading
from concurrent.futures import ThreadPoolExecutor

from known import known_bug

from .rig import PATIENCE, publish


@known_bug("burst-of-changes-is-refused")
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
