# A leader that pays for events

## The problem

The idle leader took 0.53 to 0.61 cores at 2,048 hosts. Each pair of a host and an open model also cost it a socket and 0.8 kB/s, which would be 105 MB/s for 128 adapters on 1,024 hosts.
Every heartbeat repeated each model's reading, keeping and last whole read, and the leader looked each up. Each waiting model had a call of its own, with its keepalives. A join sent every member its whole roster, and often the table of keepers.

## The roofline

[An earlier profile](many-hosts.md) showed that an idle leader pays for packets. A heartbeat each second is what shows that a host lives, so the floor is one exchange for each host and second, whatever the host reads.
The leader sent each host 2.83 packets a second: one answer to a heartbeat, 0.5 to reports, 0.33 to renewals, and a keepalive every 2 s on each of two waiting calls.

## Heartbeats, rosters and tables

Each answer has a *bookmark*. A heartbeat that names the last one has only changes, and gets only changes. The leader ignores the models of any other, and the node then tells all at once. That one rule covers a lost, late or doubled message, a new leader, a restarted node
and a host that was taken for dead. It costs a new leader one more exchange with each host.

The leader lists models in the order of their last changes, and a bookmark is a place in that list. So a heartbeat costs the models that have changed since the last. Whether a publish is gone is worked out for each model at each tick, and not for each host.
I first meant to mark models when a log entry is applied. But a release of a hold can delete a version of any model, and a rule for each command would have been easy to get wrong.

A roster or a table is sent as its difference from the one that the host was last given. Hosts share those, so the leader keeps no history. An epoch is the checksum of the contents, so a host checks what the changes have led to.
Compressing the new bytes against the old would have been one mechanism for both, but one keeper more renumbers half of a table. I didn't build it.

## Renewals and reports

One in which nothing has changed is named in the next heartbeat, by its checksum or its sequence, and the leader takes its own copy again. To the rules of holds that is the same renewal, up to a second later.
If the leader lacks it, or no heartbeat is answered, the node makes a fresh one by itself. Letting any heartbeat count as a renewal would have been simpler. But a renewal that leaves a hold out is evidence against that hold, and must follow a look at the readers' claims.

## One watch

| Option | Why, or why not |
|---|---|
| One call that lists all waits | Each version would cost each host the whole list. |
| One call that only says which model has news | The host would hear of each version a round trip later. |
| A stream for each model, without keepalives | The least code. But the leader would keep a task and a stream for each pair of a host and a model. Not built. |
| **Waits are enlisted one by one, and one call listens for them all** | Chosen. |

An ended wait is told until the node is done with it, so each message may be lost or doubled. While the listener is on its way back, three spare ones bring what ends. Only a fifth event within one round trip waits for the rest of that round trip.
Enlisting costs one more exchange than a call of its own. So a node's first wait stays such a call, and a host that reads one model has the exchanges that it had.

## Results

Since a node's calls share one connection to the leader, its heartbeats show that this works. So a large fleet's waits ask for a keepalive only every 16 s, and a wait that began while the fleet was small is made again.

`crates/node/examples/idle_fleet.rs` loads a leader with real sessions from one process. These are single runs of a release build without LTO. The whole cluster and that process had three cores of a machine with a load of over 100, so the counts are sound and the cores are not. The old figures are from a quiet machine.

| 2,048 idle hosts and 32 stores | Before | After | Goal |
|---|---|---|---|
| Packets that a host gets in a second | 2.83, worked out | 1.3 | 1 |
| The leader's cores | 0.53 to 0.61 | 0.36 to 0.49 | 0.15 |

**The goal for the cores is missed**, or at least not shown. Those runs still had keepalives 8 to 16 s apart. The kernel is now only 17% of the profile, copying and allocating are a fifth, and no function of ours has over 2%. So my guess that only packets count was wrong, at least on crowded cores.
A heartbeat still has its node's name, usage and condition, and each is a new stream with a task of its own. Those are next.

A later profile with whole stacks, of a build with debug assertions that took 0.29 to 0.41 cores in three runs, says where the time goes. The leader's own logic is 14% of it, with all its ticks under 4%, and [the timeline](one-timeline.md) 0.1%.
System calls are 14%, and CBOR 11%. Most of the rest is spread over the making, polling and dropping of a stream and a task for each call, so the goal needs heartbeats that keep one stream. That isn't built.
One thing stood out: 6% went to describing every voter, only to learn whether a heartbeat's sender is one. That also searched the log back to its last snapshot, which is short in this test and up to 512 entries or more in a busy cluster. It is now one look-up.

A release build then took 0.26 cores, on four cores that it shared with its load, on a machine with a load of about 100. **The goal is still missed.** In a second such run some 30 hosts counted as dead, and the leader took 0.87 cores, mostly for the differences between rosters. I didn't find out whether that ends by itself.

| Both directions | One model on each host | 128 | Ratio |
|---|---|---|---|
| An idle heartbeat and its answer, in bytes | 313 | 317 | 1.01 |
| One of 64 loading sessions, in bytes a second with all headers | 2,675 | 3,461 | 1.3 |
| A leader with four real reader hosts and the models' writers, in kB/s, before calls shared a connection | 59 | 101 | 1.7 |

Each change's own gain is known only in counts. Repeats save 0.83 packets a second, and rare keepalives 0.9. Sending a table's changes takes five changes a second among 2,048 hosts from a limit of 4,000 to 37 bytes a second for each host.

## Wrong guesses, and what was left

- I expected the test of growth to pass as it was. It failed for "half leave", where the larger fleet lost 80% of its keepers and the smaller 50%. Whole tables had hidden that. Its hosts' ids are now shuffled. On the way I found that a dying host could take a dead keeper's place, and mending that saved a fifth of those bytes.
- The simulated sync behind a sick far keeper went from 4.99 to 5.24 s, against a limit of 5. The old code went over that limit in 4 of 16 seeds too. Hosts still asked the sick keeper as a relay. Without that the median is 4.2 s, where it was 4.6, and 3 of 16 seeds were still over it. [Two more waits for that host](bugs/sick-far-host-is-waited-for-in-three-roles.md) explained the rest.
- Small models keep their tables. An idle table now costs no byte, and at a far site it is what makes an adapter cross once. But each join still deals each table again, and a launch of 64 hosts with 128 models cost the leader about 20 CPU-s.
- The first difference of two rosters searched one for each member of the other. With 2,048 hosts in one roster that was over a quarter of a busy leader's time, and it is now one pass.
