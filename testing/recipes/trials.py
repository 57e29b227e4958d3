"""Each recipe and caveat, and the fault that follows it. With no argument it lists them."""

import os
import re
import sys
import traceback

import numpy as np
from hosts import HOSTS, WAIT_SECONDS, Site, guide, row, run, until
from load import MODEL, WORDS, Load, first_bytes

import reshard

TRIALS = {}
# Longer than an election or a recovery takes when either is possible.
STALL_SECONDS = 8


def trial(*, voters=5, may_fail=False, may_lose=False):
    """`may_fail` lets the load's calls raise, and `may_lose` is for more faults than the copies survive."""

    def register(steps):
        TRIALS[steps.__name__] = (steps, voters, may_fail, may_lose)
        return steps

    return register


def set_up(site, voters):
    _install, *steps = guide("With systemd")
    for step in steps:
        last = voters - 1
        step = step.replace("7400 0 4", f"7400 0 {last}").replace("{0..4}", f"{{0..{last}}}")
        site.shell(step.replace("{5..9}", f"{{{voters}..9}}"))
    until("every node has joined", lambda: len(site.status()["nodes"]) == len(HOSTS))


def replace_disk(site, host):
    """The extra fault that most trials end with."""
    site.lose_disk(host)
    site.start(host)
    site.format(host)
    site.wait_for_check()


def crash_leader(site, load):
    """The extra fault that shows a spare voter: work goes on while the leader stays down."""
    leader = site.leader()
    site.crash(leader)
    load.advance()
    site.start(leader)


def flip_bits(path, start=4096):
    data = bytearray(path.read_bytes())
    data[start::61] = bytes(byte ^ 1 for byte in data[start::61])
    path.write_bytes(data)


@trial()
def set_up_then_the_founders_disk(site, load):
    replace_disk(site, "trainer-0")


@trial()
def watching_then_the_leader(site, load):
    look, token, certificate = guide("Commands") + guide("The status page") + guide("Probes and metrics")
    site.shell("cd ~\n" + look.replace("MODEL", MODEL))
    # The tunnel is left out, since this shell is on trainer-0 already.
    site.shell(f"cd ~\n{token.splitlines()[0]}\n{certificate}")
    site.shell("""cd ~; curl -sf --noproxy '*' -u any:$(<status.token) http://127.0.0.1:7480/ >/dev/null
        for file in http.crt http.key; do ssh root@trainer-1 "install -o reshard ~/$file /etc/reshard"; done
        ssh root@trainer-1 'sed -i "s/^http = .*/http = \\"0.0.0.0:7480\\"/" /etc/reshard/node.toml
            printf "http_%s = \\"/etc/reshard/http.%s\\"\\n" cert crt key key >>/etc/reshard/node.toml
            systemctl restart reshard'
        until curl -sf --noproxy '*' --cacert http.crt --connect-to reshard:7480:trainer-1:7480 \\
            -H "Authorization: Bearer $(<status.token)" https://reshard:7480/metrics; do sleep 1; done""")
    site.wait_for_check()
    crash_leader(site, load)


@trial()
def remove_a_store_and_a_voter_then_a_disk(site, load):
    for host in ["trainer-7", "trainer-2"]:
        site.shell(row("Remove a store or a voter", host))
    site.shell(row("Remove a stager", "infer-1"))
    for host in ["trainer-7", "trainer-2", "infer-1", "trainer-8"]:
        site.reboot(host)
        assert site.runs(host) == (host == "trainer-8"), f"{host} after a reboot"
    site.wait_for_check()
    replace_disk(site, "trainer-1")


@trial(voters=2)
def remove_one_of_two_voters_then_the_leader_restarts(site, load):
    site.shell("""reshard drain trainer-1
        ssh root@trainer-1 'sed -i "s/store = true/store = false/" /etc/reshard/node.toml
                            systemctl restart reshard'
        reshard remove-node trainer-1; ssh root@trainer-1 systemctl disable --now reshard""")
    assert site.voters() == ["trainer-0"]
    site.crash("trainer-0")
    site.start("trainer-0")


@trial(voters=3)
def replace_every_voter_then_the_leader(site, load):
    for old, new in [("trainer-1", "trainer-5"), ("trainer-2", "trainer-6"), ("trainer-0", "trainer-7")]:
        site.shell(f"enroll voter {new}; ssh root@{new} systemctl restart reshard")
        site.wait_for_check()
        site.shell(row("Remove a store or a voter", old))
        # New commands need one live voter in their URL.
        site.shell(f"export RESHARD_URL=${{RESHARD_URL/{old}/{new}}}")
        site.shell(f"sed -i s/{old}/{new}/ ~/reshard-urls/*.url")
    assert site.voters() == ["trainer-5", "trainer-6", "trainer-7"]
    site.wait_for_check()
    crash_leader(site, load)


@trial()
def move_to_a_new_ip_address_then_a_disk(site, load):
    host, names = site.leader(), site.root / "hosts"
    run(f"ssh {host} 'ip address flush dev eth0; ip address add 192.0.2.100/24 dev eth0'")
    names.write_text(names.read_text().replace(f"{site.addresses[host]} ", "192.0.2.100 "))
    site.wait_for_check()
    replace_disk(site, "trainer-4" if host != "trainer-4" else "trainer-3")


@trial(voters=3)
def move_a_folder_then_a_disk(site, load):
    old = site.node_id("trainer-1")
    run("ssh trainer-1 'mount -t tmpfs none /mnt; mkdir /mnt/new-disk'")
    site.shell(guide("Moving a folder")[0])
    run("ssh trainer-1 'systemctl stop reshard; umount /var/lib/reshard; systemctl start reshard'")
    until("the original waits", lambda: "was retired" in site.log("trainer-1").rpartition("has stopped")[2])
    load.advance()
    run("ssh trainer-1 mount --bind /mnt/new-disk /var/lib/reshard")
    site.wait_for_check()
    assert f"{old:016x}" in site.shell("reshard status").stdout
    replace_disk(site, "trainer-2")


@trial()
def restart_in_turn_then_a_disk(site, load):
    site.shell(guide("Restarting")[0])
    replace_disk(site, "trainer-4")


@trial()
def a_node_is_lost_then_a_disk(site, load):
    site.lose_host("trainer-3")
    site.shell(guide("A node is lost")[0])
    replace_disk(site, "trainer-1")
    until("five vote again", lambda: len(site.voters()) == 5)


def lose_a_disk_then_another(site, load):
    site.lose_disk("trainer-1")
    site.shell(guide("A disk is lost")[0])
    replace_disk(site, "trainer-2")


trial()(lose_a_disk_then_another)


@trial(voters=3)
def lose_a_disk_of_three_voters_then_another(site, load):
    lose_a_disk_then_another(site, load)


def stand_in_for_the_lost_voter(site):
    site.start("trainer-1")
    waiting = re.compile(r'no answer from (\w+) at \\"trainer-1:')
    until("a voter says whom it waits for", lambda: waiting.search(site.log("trainer-0")))
    site.shell(
        f"ID={waiting.search(site.log('trainer-0'))[1]}\n"
        + guide("A disk is lost while the other voters restart")[0]
    )


@trial(voters=3)
def three_lose_power_and_one_its_disk_then_another(site, load):
    site.crash("trainer-0")
    site.crash("trainer-2")
    site.lose_disk("trainer-1")
    site.start("trainer-0")
    site.start("trainer-2")
    stand_in_for_the_lost_voter(site)
    replace_disk(site, "trainer-2")


@trial(voters=2)
def one_of_two_loses_its_disk_then_the_others_log(site, load):
    site.lose_disk("trainer-1")
    site.shell("ssh root@trainer-0 systemctl restart reshard")
    stand_in_for_the_lost_voter(site)
    site.crash("trainer-0")
    flip_bits(site.folder("trainer-0") / "catalog/log.redb")
    site.start("trainer-0")


@trial(voters=3)
def a_folder_is_deleted_under_its_node_then_a_disk(site, load):
    old = site.node_id("trainer-1")
    run(f"until find {site.folder('trainer-1')} -mindepth 1 -delete; do :; done")
    until("the node starts again", lambda: "starts again" in site.log("trainer-1"))
    until("the node waits", lambda: "has no label" in site.log("trainer-1").rpartition("starts again")[2])
    site.format("trainer-1")
    site.wait_for_check()
    assert site.node_id("trainer-1") != old
    replace_disk(site, "trainer-2")


@trial(voters=3)
def a_damaged_log_then_a_disk(site, load):
    host = site.leader()
    old = site.node_id(host)
    site.crash(host)
    flip_bits(site.folder(host) / "catalog/log.redb")
    site.start(host)
    site.wait_for_check()
    assert site.node_id(host) == old and "set aside" in site.log(host)
    replace_disk(site, "trainer-2" if host != "trainer-2" else "trainer-1")


@trial(voters=3)
def move_the_log_away_then_a_disk(site, load):
    old = site.node_id("trainer-1")
    site.shell(guide("Files are damaged, or can't be opened")[0])
    assert site.node_id("trainer-1") == old
    replace_disk(site, "trainer-2")


@trial()
def a_stores_damaged_record_then_a_disk(site, load):
    site.crash("trainer-6")
    (site.folder("trainer-6") / "node.json").write_bytes(bytes(80))
    site.start("trainer-6")
    site.wait_for_check()
    replace_disk(site, "trainer-7")


@trial()
def damaged_extents_then_the_leader(site, load):
    counts = {host: len(list(site.folder(host).glob("extents/*.extent"))) for host in HOSTS}
    host = max(counts, key=counts.get)
    site.crash(host)
    for path in site.folder(host).glob("extents/*.extent"):
        flip_bits(path)
    site.start(host)
    until("the scrub meets the damage", lambda: "damaged" in site.log(host))
    site.wait_for_check()
    crash_leader(site, load)


@trial(voters=3)
def a_voters_disk_fills_then_the_leader(site, load):
    run("""ssh trainer-1 'systemctl stop reshard; cd /var/lib; mv reshard before; mkdir reshard
           mount -t tmpfs -o size=64m none reshard; cp -a before/. reshard; systemctl start reshard'""")
    site.format("trainer-1", "--restored")
    site.wait_for_check()
    run("""ssh trainer-1 'cat /dev/zero >/var/lib/reshard/filler 2>/dev/null; systemctl restart reshard'""")
    until("the voter meets the full disk", lambda: "No space left" in site.log("trainer-1"))
    load.advance()
    run("ssh trainer-1 rm /var/lib/reshard/filler")
    site.wait_for_check()
    assert "set aside" not in site.log("trainer-1")
    crash_leader(site, load)


@trial(voters=3)
def bad_inodes_then_a_disk(site, load):
    old = site.node_id("trainer-1")
    site.shell("""ssh root@trainer-1 'set -e; systemctl stop reshard; cd /var/lib
                  mkfs.ext4 -q -d reshard image 256M
                  mount -o loop image reshard
                       systemctl start reshard'""")
    site.format("trainer-1", "--restored")
    for file in ["catalog/log.redb", "catalog/log.mark", "node.json", "lock", "folder.1.label"]:
        site.wait_for_check()
        site.shell(f"""ssh root@trainer-1 'set -e; systemctl stop reshard; cd /var/lib; umount reshard
                       debugfs -w -R "clri {file}" image; mount -o loop image reshard
                       systemctl start reshard'""")
    site.wait_for_check()
    assert f"{old:016x}" in site.shell("reshard status").stdout
    replace_disk(site, "trainer-2")


@trial(voters=3)
def an_old_backup_then_a_disk(site, load):
    site.back_up("trainer-1")
    load.advance()
    site.wait_for_check()
    site.restore("trainer-1")
    site.wait_for_check()
    replace_disk(site, "trainer-2")


@trial(voters=3)
def a_backup_from_before_a_wipe_then_the_leader(site, load):
    site.back_up("trainer-1")
    site.wait_for_check()
    replace_disk(site, "trainer-1")
    load.advance()
    site.restore("trainer-1")
    site.wait_for_check()
    crash_leader(site, load)


@trial()
def a_removed_voters_backup_then_a_disk(site, load):
    site.back_up("trainer-2")
    site.wait_for_check()
    site.shell(
        "reshard drain trainer-2; ssh root@trainer-2 systemctl stop reshard; reshard remove-node trainer-2"
    )
    site.restore("trainer-2")
    until("it hears that it was removed", lambda: "was removed" in site.log("trainer-2"))
    assert "trainer-2" not in site.voters()
    site.lose_disk("trainer-1")
    site.start("trainer-1")
    site.format("trainer-1")


@trial(voters=3)
def one_of_three_is_down_and_another_restarts(site, load):
    site.crash("trainer-1")
    site.crash("trainer-2")
    site.start("trainer-2")
    assert load.stalls(STALL_SECONDS)
    site.start("trainer-1")


@trial()
def all_lose_power_and_one_its_disk(site, load):
    for host in HOSTS:
        site.crash(host)
    run(f"rm -r {site.folder('trainer-0')}")
    for host in HOSTS:
        site.start(host)
    site.format("trainer-0")
    site.wait_for_check()


@trial(may_fail=True, may_lose=True)
def both_copies_are_lost_before_repair(site, load):
    def has_it(host):
        return any(first_bytes() in path.read_bytes() for path in site.folder(host).glob("extents/*.extent"))

    for host in list(filter(has_it, HOSTS)):
        site.lose_disk(host)
    assert site.shell(f"reshard export {MODEL} ~/out --version 1 --timeout 5", check=False).returncode
    until("status names it", lambda: "version 1 of" in site.shell("reshard status", check=False).stdout)


def lose_a_majority(site, load, *, survivor_lags):
    # Drained first, so that only the catalog is at stake.
    for host in HOSTS[2:5]:
        site.shell(f"reshard drain {host}")
    if survivor_lags:
        run("ip link set trainer-0 down")
        load.advance()
    for host in HOSTS[2:5]:
        site.lose_host(host)
    assert load.stalls(STALL_SECONDS)
    run("ip link set trainer-1 down; ip link set trainer-0 up; ssh trainer-0 systemctl stop reshard")
    run("ip link set trainer-1 up")
    for block in guide("A majority of voters is lost"):
        site.shell(block)
    until("five vote again", lambda: len(site.voters()) >= 5)
    for host in HOSTS[2:5]:
        site.shell(f"until reshard remove-node {host}; do sleep 1; done")
    site.wait_for_check()


@trial(may_fail=True)
def force_a_majority_then_the_survivors_disk(site, load):
    lose_a_majority(site, load, survivor_lags=False)
    # Only the survivor's address in the URL files was still a voter's, so the guide has them edited.
    site.shell("""sed -i s/trainer-2/trainer-6/ ~/reshard-urls/*.url
        export RESHARD_URL=$(<~/reshard-urls/admin.url); enroll voter trainer-0""")
    replace_disk(site, "trainer-0")


@trial(may_fail=True, may_lose=True)
def force_a_majority_on_a_survivor_that_lags_then_the_leader(site, load):
    lose_a_majority(site, load, survivor_lags=True)
    crash_leader(site, load)


@trial(voters=1, may_fail=True, may_lose=True)
def the_only_voters_log_is_restored_then_a_disk(site, load):
    site.back_up("trainer-0")
    load.advance()
    site.crash("trainer-0")
    flip_bits(site.folder("trainer-0") / "catalog/log.redb")
    site.start("trainer-0")
    until("it refuses to start", lambda: "from a backup" in site.log("trainer-0"))
    site.shell("""ssh root@trainer-0 'set -e; systemctl stop reshard; cd /var/lib
        mv reshard/catalog damaged; cp -a backup/catalog reshard
        run="runuser -u reshard -- /opt/reshard/bin/reshard"
        $run format --dir /var/lib/reshard --url-file /etc/reshard/node.url --restored
        $run force-majority --dir /var/lib/reshard
        systemctl start reshard'""")
    load.advance()
    site.lose_disk("trainer-5")
    site.start("trainer-5")


@trial()
def a_backup_is_tried_then_a_disk(site, load):
    site.shell(guide("Taking a backup")[0])
    load.advance()
    site.shell(guide("Trying a backup")[0].replace("MODEL", MODEL))
    assert (site.root / "trial/model.safetensors").exists()
    replace_disk(site, "trainer-1")


def check_pins(site, load, versions):
    with reshard.connect(site.url("reader"), node=False) as store:
        for version in versions:
            read = store.get(MODEL, "w", version=version, timeout=WAIT_SECONDS)
            assert (read == load.steps[version]).all()


@trial(may_fail=True, may_lose=True)
def every_node_is_restored_then_the_leader(site, load):
    site.shell(guide("Taking a backup")[0])
    load.advance()
    site.shell(guide("Restoring every node")[0])
    until("five vote", lambda: len(site.voters()) == 5)
    crash_leader(site, load)


@trial(may_fail=True, may_lose=True)
def every_node_is_restored_with_two_damaged_logs_then_the_leader(site, load):
    kept = list(load.pinned)
    site.shell(guide("Taking a backup")[0])
    damage = "mkdir t; tar -C t -xf backup.tar; shred -n1 -x t/catalog/log.redb; tar -C t -cf backup.tar ."
    for host in "trainer-2", "trainer-4":
        run(f"ssh {host} 'set -e; cd /var/lib; {damage}'")
    site.shell(guide("Restoring every node")[0])
    until("five vote", lambda: len(site.voters()) == 5)
    check_pins(site, load, kept)
    crash_leader(site, load)


@trial(may_fail=True, may_lose=True)
def folders_on_data_disks_are_restored_twice_then_the_leader(site, load):
    layouts = {
        "trainer-1": "mv reshard data; mkdir reshard; mount --bind data reshard",
        "trainer-5": "mv reshard data; ln -s data reshard",
        "trainer-6": "mv reshard/extents data; ln -s ../data reshard/extents",
    }
    for host, layout in layouts.items():
        run(f"ssh {host} 'set -e; systemctl stop reshard; cd /var/lib; {layout}; systemctl start reshard'")
        site.wait_for_check()
    # The voter that stops first lacks the last commits.
    run("ssh trainer-0 systemctl stop reshard")
    load.advance()
    kept = list(load.pinned)
    # A store may happen to hold no extent, so this shows whether the backup follows its link.
    run("ssh trainer-6 touch /var/lib/data/marker")
    site.shell(guide("Taking a backup")[0])
    run("ssh trainer-5 ln -s nowhere /var/lib/reshard/dangling")
    for era in 1, 2:
        load.advance()
        site.shell(guide("Restoring every node")[0])
        load.advance()
        assert load.acknowledged // 10**12 == era
        check_pins(site, load, kept)
    run("ssh trainer-5 test -L /var/lib/reshard; ssh trainer-6 test -L /var/lib/reshard/extents")
    run("ssh trainer-6 tar -tf /var/lib/backup.tar | grep extents/marker >/dev/null")
    crash_leader(site, load)


@trial(may_fail=True, may_lose=True)
def a_restored_voter_is_made_a_store_then_the_leader(site, load):
    site.shell("""reshard drain trainer-1
        ssh root@trainer-1 'sed -i "s/store = true/store = false/" /etc/reshard/node.toml
                            systemctl stop reshard; rm -r /var/lib/reshard/extents
                            systemctl start reshard'""")
    site.wait_for_check()
    site.shell(guide("Taking a backup")[0])
    site.shell(guide("Restoring every node")[0])
    starts = site.log("trainer-1").count("the node has started")
    site.shell("enroll voter trainer-1; ssh root@trainer-1 systemctl restart reshard")
    site.shell("reshard format trainer-1:7400")

    def has_started():
        assert "Permission denied" not in site.log("trainer-1")
        return site.log("trainer-1").count("the node has started") > starts

    until("it starts with its store", has_started)
    site.wait_for_check()
    crash_leader(site, load)


@trial(may_fail=True, may_lose=True)
def a_backup_from_before_two_restores_is_restored_onto_new_disks_then_the_leader(site, load):
    kept = list(load.pinned)
    site.shell(guide("Taking a backup")[0])
    # On new disks nothing tells of the first two.
    for era, has_new_disks in (1, False), (2, False), (1, True):
        load.may_fall = has_new_disks
        if has_new_disks:
            for host in HOSTS[:10]:
                site.lose_disk(host)
        site.shell(guide("Restoring every node")[0])
        assert site.status()["numbers_above"] // 10**12 == era
        load.advance()
        until(
            "every node has joined", lambda: sum(it["alive"] for it in site.status()["nodes"]) == len(HOSTS)
        )
    check_pins(site, load, kept)
    crash_leader(site, load)


@trial(voters=1)
def a_backup_from_when_it_voted_alone_then_a_disk(site, load):
    site.back_up("trainer-0")
    site.shell("""enroll voter trainer-{1..2}
        for host in trainer-{1..2}; do ssh root@$host systemctl restart reshard; done""")
    until("three vote", lambda: len(site.voters()) == 3)
    site.wait_for_check()
    load.advance()
    site.restore("trainer-0")
    site.wait_for_check()
    replace_disk(site, "trainer-2")


@trial()
def the_newest_version_is_removed_while_held_then_the_leader(site, load):
    store, weights = reshard.connect(site.url("admin"), node=False), np.arange(8)
    store.writer("other", [reshard.Shard("w", weights)]).publish().wait(WAIT_SECONDS)
    with store.hold("other") as held:
        store.remove("other", 1)
        crash_leader(site, load)
        assert store.latest("other", timeout=WAIT_SECONDS) == 1 and store.versions("other") == []
        assert (held.get("w", timeout=WAIT_SECONDS) == weights).all()
    assert store.writer("other", [reshard.Shard("w", weights)]).publish().wait(WAIT_SECONDS) == 2


@trial()
def roll_back_then_a_disk(site, load):
    store, weights = reshard.connect(site.url("admin"), node=False), np.arange(WORDS)
    writer, published = store.writer("other", [reshard.Shard("w", weights)]), {}
    for step in range(3):
        weights[step::50] += 1
        published[writer.publish(pin="prod", move_pin=True).wait(WAIT_SECONDS)] = weights.copy()
    out = np.zeros_like(weights)
    reader = store.reader("other", [reshard.Shard("w", out)])
    assert reader.fetch("prod", changed_from=0, timeout=WAIT_SECONDS) == 3

    site.shell("reshard pin other 1 prod --move; reshard revert other 2; reshard rm other 2")
    replace_disk(site, site.leader())
    assert reader.fetch("prod", changed_from=3, timeout=WAIT_SECONDS) == 1 and (out == published[1]).all()
    assert reader.fetch(after=3, timeout=WAIT_SECONDS) == 4 and (out == published[2]).all()
    assert writer.publish().wait(WAIT_SECONDS) == 5
    assert reader.fetch(after=4, timeout=WAIT_SECONDS) == 5 and (out == weights).all()


def main(name):
    steps, voters, may_fail, may_lose = TRIALS[name]
    site = Site()
    try:
        set_up(site, voters)
        load = Load(site, may_lose=may_lose)
        for _ in range(3):
            load.advance()
        assert load.makes_chains()
        steps(site, load)
        load.advance()
        summary = load.finish()
        assert may_fail or not load.errors, load.errors
    except Exception:
        logs = [f"--- {path}\n{path.read_text()[-600:]}" for path in sorted(site.root.glob("trainer-*/log"))]
        status = site.shell("reshard status", check=False)
        print(*logs, status.stdout, status.stderr, traceback.format_exc(), f"FAILED  {name}", sep="\n")
        return 1
    print(f"ok      {name}: {summary}")
    return 0


if __name__ == "__main__":
    if len(sys.argv) == 1:
        print(*TRIALS, sep="\n")
    else:
        code = main(sys.argv[1])
        sys.stdout.flush()
        # The load's threads may be waiting for a cluster that failed.
        os._exit(code)
