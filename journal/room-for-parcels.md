# Room for parcels

## The problem

The memory of parcels that wait for a link [had no bound](bugs/loaders-exhaust-the-stores-memory.md): about 110 MiB for each loader, so over 50 GiB for 512. A plain bound has the opposite fault, which is why permits lapsed: a few paused askers take all of it.

## The rule

A parcel that is a copy for its asker takes its bytes from a *room* before it is made, and gives them back when it has left. Nothing that has room waits for more.

- A source has four rooms: 256 MiB each for packing from memory, for what else a sync needs, and for `load`, and 64 MiB for small models. So loaders hold up no `fetch`, and neither holds up a small model.
- Half of a room is for each asker's first parcel, and no host gets over a quarter of that, or half of the rest. So it takes four slow hosts to fill a room. At first only askers had limits, and [one host's eight loaders filled it](bugs/slow-loaders-stop-healthy-readers.md).
- While over half of those first shares are taken, the room's or its host's, an asker that takes no byte for 5 s loses its call. We first did that always, and the scenario of eight paused readers showed that it ended calls which were in nobody's way.
- Patches take no room. Long cuts are now sent from the memory that all askers share, where they were copied for each, and short parcels are bounded by their calls.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pack in slices as the link takes them | The head has the checksum, so each piece is packed twice. A slow asker would then keep a whole extent in memory in place of its piece. |
| One fair queue, in which the asker that has least goes first | One slow asker that came early keeps the room for minutes, and each release scans thousands of waiters. |
| Drop the oldest parcel when others wait | On a thin link every parcel is old, and none would ever arrive. |
| Shares by host alone | One paused process would stop its neighbours. A share is a connection's. |
| Rooms with reserved halves | Two semaphores for a room and two for an asker, with no timer. |

## What is left

Four hosts that are slow but never still can fill the room for `load`, and so set the pace of other loaders. Processes that ask from one host [wait for its paused ones](bugs/a-paused-reader-stops-its-neighbours-on-the-host.md). `load` would avoid that by asking for packed parcels of 4 MiB.
