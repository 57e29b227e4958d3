# A slow host makes its healthy twin's reads fail with `Full`

## Open

**Found by** a tester (a model).

**How it showed.** Two hosts followed a dense model of 128 MiB, each with `--stage-memory 192MiB` and `--spill-disk 0`. One's link dropped to 20 Mbit/s. The other had applied version 2, and got `Full` at every try for version 3 while the slow one pulled version 2 from it, for about 12 s. It showed in one of three runs.

**Cause.** A relay lends its whole staging buffer while it sends any parcel of it (`InBuffer` in `crates/stager/src/staging.rs`), and the slow host always has parcels on their way. `Stagings::give_way` and `evict` keep every staging that is lent, so the local read gives up after 4 s.

**Proposed fix.** When a local reader needs the room, refuse further relays of that staging and cancel those under way. The slow host then asks a store.

**Test.** None. It shows only if the slow host happens to pull from the healthy one at that moment.
