# The commit protocol

## The problem

256 ranks with no barrier of their own must make one version that is on two hosts' disks before anyone is told, while
any node may die. The catalog may see 2,000 messages a version. A request and its answer count as two, so one exchange
for each rank (512) and one resolve and release for each of 64 reader hosts (256) already take more than a third.

## The choice

Only outcomes go through the log: a group's opening, a commit, an abort, a hold, a release, a moved copy. Receipts,
presence, leases and cohorts are the leader's soft state, and clients send them again to a new leader. The leader is a
state machine with no I/O (`reshard-proto/src/leader`), so the simulation runs the real one.

| Question | Chosen | Against | Why |
|---|---|---|---|
| Who sends the second copy? | The rank, to both stores | The local store forwards it | One code path also serves hosts with no store, and the rank has the base for a delta. It costs a second snapshot buffer and a copy through the Unix socket. The other was not built. |
| What names an extent? | A hash of its publish, index and chunk checksums | A hash of its contents | No second pass over the bytes, and each extent has one version, so deletion needs no counts. Frozen tensors cost disk, but only a few bytes on the wire. |
| What does the leader confirm? | That each holder has these digests, written or verified since it started | That the holder is in the same incarnation | The same exchange also catches a copy that was dropped as damaged, or is only in memory. |
| When does a store free? | When the catalog says that a publish is dead | Lists of what to keep | "Dead" never turns false, so even a deposed leader's answer is safe. The price: a spare copy from a raced or repaired extent stays until its version goes. |
| Who drives repair? | The leader: copy first, then change the manifest | Change the manifest, and let the store catch up | The second drops the old holder before the new copy exists. If the survivor then fails and the old one returns, nobody would ask it. |
| A clean stop with `durability = "memory"`? | Write those extents to the node's own disk | Hand them to another store | It also works when the whole cluster stops, and needs no leader. |
| May a pin be moved? | No: `Conflict` | Silently | Moving it can delete the only copy of what it kept. |
| `latest` after `rm`? | It stays, and a read says that the version was deleted | Fall back to the one before | It must never shrink. |

## Waiting for a newer version takes two steps

The first design had one long poll that resolved and held the version when it came, shared by a host's readers. That
is wrong. Say the poll resolves version 5 and its answer is delayed, 6 commits, and a second reader sees `latest` = 6
and then asks for anything after 4. Sharing the poll gives it 5. Restarting the poll for each of 8 readers would be
right, but costs up to 512 more messages. So the wait (`Watch`) is shared freely and promises nothing, and the step that
resolves is sent after all its callers have begun. The watch also carries the announcements for pulling ahead.

## Messages

`halvard.json` at 375 Mbit/s, versions after the first, on a busy machine:

| State | Messages a version | Bytes |
|---|---|---|
| Announcements growing 2× a batch, one log entry for each release | 1,808 to 2,104 | 0.93 to 1.01 MB |
| Announcements growing 3× | 1,680 to 1,950 | 0.84 to 0.96 MB |
| Releases gathered for 200 ms while a crowd holds; early receipts added | 1,498 to 1,622 | 0.66 to 0.88 MB |

My estimate before measuring was 1,700. It left out that hosts release at scattered moments, so Raft's own batching
never caught two releases together.

## What was wrong at first

- A store's inventory trails a commit by up to a heartbeat, so `status` called every new version unreadable for that
  long. The holders' confirmations now count for 1.5 s.
- A rank hung up on a slow leader after 1.5 s, and the leader took that for its death. Under a load average of 300 it
  ended a healthy group. That one call now waits 10 s, and the leader's clock stands still while it is starved.
- A reader whose node died took a new hold, which a removed version refuses. It now renews the node's too.
- A staging that completed at just the wrong moment was reported as stopped. A Python fork test found it.
- Placement ignored the model, so small models from hosts with no store all landed on the first two stores.
- The simulation found races between a retried open and its own group: see [simulation.md](simulation.md).
- `status --check` trusted a heartbeat up to 3 s old. A test killed a voter, restarted it, was told "healthy" by the dead
  process's last heartbeat, killed the next voter, and so stopped the catalog. The leader now asks the voters each time.
