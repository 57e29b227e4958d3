# A silent leader or courier costs one short wait

A sync took up to 10 s, against 0.7, when one node was paused or cut off. Most of that was the copying of chains. The rest was timeouts in a row, each reasonable alone.
This entry has those behind the leader and the couriers.

## The leader

The voters elect a new leader within about 1.1 s. But each call bore 1.5 s of silence *from its own start*. A rank that sent its receipt a second after the fault went to the old
leader, and learnt at 2.5 s what the voters had known at 1.1. A process's other calls learnt nothing from that either: each waited its own time out. A rank's sign of life bears 4 s.

| Option | Why not, or why |
|---|---|
| A shorter patience | A leader that is only busy would be hung up on by every host, and then get all their handshakes. |
| Always keep a call parked at a follower | It doubles the voters' connections and keepalives while nothing happens. |
| **After 0.6 s without a keepalive, ask another voter for a successor, and stay on the line** | A slow leader sees nothing of it. The voter parks the question until it knows another leader, so nobody polls. |

The successor must itself answer as a leader before any call moves, since the voter that named it may be cut off. One call inquires for the whole process.
A call now leaves at the later of the election's end and 0.6 s of its own silence.

## Couriers

A silent host stays in its roster for 3 s. Whenever an answer's hash picked it as the courier, *every* host waited a second and then asked the leader itself, and a sync has several
such answers in a row. Now all hosts ask the next member too after 0.2 s. Asking the leader that early would have it send a manifest to every host whenever a courier is busy.

## What is left

A reader bears 5 s of silence from its own host's node. That delays only the readers of the host whose node is paused.

These two changes were not timed by themselves. Together with [stand-ins](stand-ins.md), one run on one machine took 1.3, 2.4 and 2.1 s with the leader killed, paused and cut off, against 0.4 s undisturbed.
