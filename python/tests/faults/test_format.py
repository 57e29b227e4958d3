"""Only an operator makes a folder a member: `reshard format`, and `reshard node --scratch`."""

import json
import re
import shutil
import signal

import pytest

import reshard

from .rig import PATIENCE, publish, until
from .test_absent_disks import readiness
from .test_late_disks import assert_unavailable, start_waiting


def wipe(hosts):
    for host in hosts:
        host.stop()
    for host in hosts:
        shutil.rmtree(host.folder)


def format_folder(cluster, host, *flags):
    return cluster.offline("format", "--dir", host.folder, "--url-file", host.url_file, *flags)


def test_new_nodes_wait_unready_until_an_admin_formats_them(make_cluster):
    cluster = make_cluster(["voter", "voter", "store", "stager"])
    founder, voter, store, stager = cluster.hosts
    store.flags = ["--http", f"{store.ip}:7480"]
    for host in founder, stager:
        host.start(formats=False)
    start_waiting([voter, store], "has no label", "reshard format")
    assert readiness(store) == 503
    refused = cluster.cli("format", store.address, url=store.url_file.read_text().strip())
    assert refused.returncode == 7 and not store.folder.exists()

    ran = cluster.cli("format", "--json", founder.address, voter.address, store.address)
    assert [it["changed"] for it in json.loads(ran.stdout)["nodes"]] == [False, True, True]
    assert publish(cluster.connect(), "m", 1) == 1
    until(lambda: readiness(store) == 200, "the store to be ready")
    assert "already" in cluster.cli("format", store.address).stdout
    assert "stager credential" in cluster.cli("format", stager.address).stderr


def test_a_waiting_node_stops_cleanly_and_takes_a_folder_that_is_formatted_beside_it(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    store = cluster.hosts[1]
    publish(cluster.connect(), "m", 1)
    wipe([store])
    start_waiting([store])
    store.node.terminate()
    assert store.node.wait(PATIENCE) == 0
    store.start(formats=False)
    assert format_folder(cluster, store).returncode == 0
    until(lambda: list(store.folder.glob("extents/*.extent")), "its repair")


def test_stores_with_last_copies_are_replaced_only_with_lose_data(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    stores = cluster.of("store")
    publish(cluster.connect(), "m", 1)
    wipe(stores)
    start_waiting(stores)
    until(
        lambda: [it["last_copies"] for it in cluster.status().get("nodes", ())].count(1) == 2, "their absence"
    )
    for ran in cluster.cli("format", stores[0].address), format_folder(cluster, stores[1]):
        assert ran.returncode == 4 and "--lose-data" in ran.stderr
    assert_unavailable(cluster)

    assert cluster.cli("format", "--lose-data", *(it.address for it in stores)).returncode == 0
    assert publish(cluster.connect(), "m", 2) == 2
    with pytest.raises(reshard.NotFound):
        cluster.connect().get("m", "w", 1, timeout=PATIENCE)


def test_the_leader_refuses_such_stores_if_they_were_formatted_while_it_was_down(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    stores = cluster.of("store")
    publish(cluster.connect(), "m", 1)
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for store in stores:
        store.folder.rename(store.folder.with_suffix(".disk"))
        assert format_folder(cluster, store).returncode == 0
    for host in cluster.hosts:
        host.start()
    until(lambda: all("--lose-data" in it.log.read_text() for it in stores), "the refusals")
    assert_unavailable(cluster)

    # One disk turns up again, so the other store replaces no last copy.
    wipe(stores[:1])
    stores[0].folder.with_suffix(".disk").rename(stores[0].folder)
    assert cluster.up(stores[:1]).connect().get("m", "w", timeout=PATIENCE)[0] == 1


def test_a_wiped_voter_gets_its_seat_back_while_the_others_have_no_leader(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    wiped, *others = cluster.hosts
    publish(cluster.connect(), "m", 1)
    wipe([wiped])
    start_waiting([wiped])
    for host in others:
        host.stop()
    for host in others:
        host.start()
    pattern = rf'no answer from (?:.*, )?(\w+) at "{wiped.address}"'
    seat = until(lambda: re.search(pattern, others[0].log.read_text()), "the lost voter's id")[1]
    assert cluster.cli("format", "--voter-id", seat, wiped.address).returncode == 0
    assert publish(cluster.connect(), "m", 2) == 2
    until(cluster.is_healthy, "a healthy cluster")
    assert seat in {it["id"] for it in until(cluster.status, "the seats")["voters"]}


def test_a_scratch_store_formats_an_empty_folder_and_no_copy(make_cluster):
    cluster = make_cluster(["voter", "store"])
    voter, store = cluster.hosts
    voter.flags = store.flags = ["--scratch"]
    voter.start()
    assert voter.node.wait(PATIENCE) == 2
    voter.flags = []
    store.start(formats=False)
    publish(cluster.up([voter]).connect(), "m", 1)
    wipe([store])
    store.start(formats=False)
    until(lambda: list(store.folder.glob("extents/*.extent")), "its repair")

    store.stop()
    shutil.copytree(store.folder.rename(cluster.folder / "original"), store.folder)
    start_waiting([store], "is a copy")


def test_a_label_outlasts_the_loss_of_either_file_and_is_mended(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    voter = cluster.hosts[0]
    publish(cluster.connect(), "m", 1)
    for copy, harm in (1, lambda it: it.write_text("damaged")), (2, lambda it: it.unlink()):
        voter.stop()
        files = {it: it.read_text() for it in voter.folder.rglob(f"*.{copy}.label")}
        assert len(files) == 3
        for file in files:
            harm(file)
        assert cluster.up([voter]).connect().get("m", "w", timeout=PATIENCE)[0] == 1
        until(lambda files=files: all(it.exists() and "cluster" in it.read_text() for it in files), "mending")


@pytest.mark.parametrize("is_told_by", ["its folder", "the leader"])
def test_a_waiting_node_refuses_a_revoked_admin(make_cluster, is_told_by):
    cluster = make_cluster(["voter", "store", "store"]).up()
    voter, _, store = cluster.hosts
    leaked = cluster.folder / "leaked.url"
    assert cluster.cli("credential", "issue", "admin", "--out", leaked).returncode == 0
    assert cluster.cli("credential", "revoke", leaked).returncode == 0
    until((store.folder / "seen-revoked").exists, "the store to record the revocation")
    store.stop()
    if is_told_by == "its folder":
        voter.stop()
    shutil.rmtree(store.folder / "extents" if is_told_by == "its folder" else store.folder)
    start_waiting([store], "has no label")
    ran = cluster.cli("format", store.address, "--lose-data", url=leaked.read_text().strip())
    assert ran.returncode == 7 and not (store.folder / "extents").exists()


def test_other_users_cannot_enter_a_nodes_parts(make_cluster):
    cluster = make_cluster(["voter", "store"])
    parts = [cluster.hosts[0].folder / name for name in ("catalog", "extents")]
    assert [part.stat().st_mode & 0o777 for part in parts] == [0o700] * 2
    for part in parts:
        part.chmod(0o755)
    cluster.up()
    assert [part.stat().st_mode & 0o777 for part in parts] == [0o700] * 2


@pytest.mark.parametrize("roles", [["voter", "store"], ["voter"] * 3], ids=["one", "three"])
def test_status_says_why_the_voters_wait(make_cluster, roles):
    cluster = make_cluster(roles).up()
    voter, *others = cluster.of("voter")
    for host in voter, *others:
        host.stop()
    shutil.rmtree(voter.folder / "extents")
    for host in others:
        host.start()
    start_waiting([voter], "has no label")
    assert "has no label" in cluster.cli("status", timeout=3).stderr
