# Paused readers hold up their neighbours on the host

## Open

It is shorter, and not gone. It came with [the limit on a host's parcels](slow-loaders-stop-healthy-readers.md), and shows only by timing, so it has no test that is expected to fail.

**Found by** a tester of that fix (a model).

**How it showed.** Three readers without a node were paused in mid-transfer, and a fourth on their host took 20 s for a partly dense sync. Beside four paused loaders, a `load` took 22 s. The release took 0.4 and 2.1 s, with no bound on its memory.

**Cause.** One piece of 32 MiB is all that a host may have of the room for first parcels. A paused asker kept it for 30 s, since room counted as scarce only for the whole source.

**Fix so far.** It is scarce for a host too, so such an asker loses its call after 5 s. Each paused one may still take that long in turn. Parcels of 4 MiB in place of whole pieces would end it.

**Test.** `room_is_scarce_once_a_host_has_used_up_its_first_parcels`.
