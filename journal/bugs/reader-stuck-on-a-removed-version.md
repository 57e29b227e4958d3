# A worker stays with an unreadable version that an operator has removed

**Found by** [an independent check](../checking-launches-holds-and-watches.md) (a model).

**How it showed.** Both stores of version 2 were down, and workers were in `fetch(after=0)`. An operator ran `rm` on version 2, so that they would take version 1. They kept waiting, and kept
version 2 held, for the 50 s that the script ran. Only a newer commit would have freed them.

**Cause.** A stuck pull [moved on](../moving-on.md) only to a higher number, and the catalog never reported a newest version below the held one.

**Fix.** The catalog reports the newest version that a new reader can get. The pull gives up when that is any other than its own.

**Test.** `test_a_read_leaves_an_unreadable_version_that_is_removed`.
