# Two scenarios of crowds failed on a busy machine

**Found by** runs of the whole suite, twice, at loads of 110 and 360.

**Cause.** Both judged by the wall clock. One gave each of 512 holds 4 s, and a hold waits for a sync of the only voter's log. The other needed a commit within the 10 s for which a store bears a silent writer.
Thirty busy loops to a core failed neither. Syncs of 4 s failed the first, and stopping the test's process for 11 s failed the second. No stall of the system's own was seen, though the two original runs weren't traced.

**Fix.** The stalled writers now send keepalives, so the store never gives up on them, and a commit that waits for them never comes. The holds get the usual patience, and the test asks for the node's refusal itself, which the 4 s stood for.

**Test.** `crates/cli/tests/scenarios/crowds.rs`. They fail if all writer groups share their places, if one group may take all the memory, or if the node keeps no descriptors in reserve.
