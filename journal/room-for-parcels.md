# Room for parcels

## The problem

The memory of parcels that wait for a link [had no bound](bugs/loaders-exhaust-the-stores-memory.md): about 110 MiB for each loader, so over 50 GiB for 512. A plain bound has the opposite fault, which is why permits lapsed: a few paused askers take all of it.

## The rule

A parcel that is a copy for its asker takes its bytes from a *room* before it is made, and gives them back when it has left. Nothing that has room waits for more.

- A source has three rooms: 256 MiB for packing from memory, 256 MiB for what may need a disk or be as long as an extent, and 64 MiB for small models. So loaders hold up no `fetch`, and neither holds up a small model.
- Half of a room is for each asker's first parcel, and no asker gets over half of the rest. It takes 32 stuck askers to fill the room for packing, and 4 with pieces of 32 MiB to fill the other.
- While over half of those first shares are taken, an asker that takes no byte for 5 s loses its call. We first did that always, and the scenario of eight paused readers showed that it ended calls which were in nobody's way.
- Patches take no room. Long cuts are now sent from the memory that all askers share, where they were copied for each, and short parcels are bounded by their calls.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pack in slices as the link takes them | The head has the checksum, so each piece is packed twice. A slow asker would then keep a whole extent in memory in place of its piece. |
| One fair queue, in which the asker that has least goes first | One slow asker that came early keeps the room for minutes, and each release scans thousands of waiters. |
| Drop the oldest parcel when others wait | On a thin link every parcel is old, and none would ever arrive. |
| Shares by host | One paused process would stop its neighbours. A share is a connection's. |
| Rooms with reserved halves | Two semaphores for a room and two for an asker, with no timer. |

## What is left

Askers that are slow but never still, and have pieces of 32 MiB, can fill the second room between four of them. `load` would avoid that by asking for packed parcels of 4 MiB.
