# A revoked reader stayed listed, and kept its version

**Found by** a model that tested release 0.4.0.

**How it showed.** A reader without a node had its credential revoked, and the leader then changed. The reader was killed 35 s later. After 38 s more it was still listed, held up every
wait without `count`, and kept its version.

**Cause.** The new leader refused the reader's lifeline, so its death gave no sign.

**Fix.** The list [forgets after 30 s of silence](../whom-to-wait-for.md), and no wait depends on it. A revocation [ends the holds](../holds-and-leases.md#revoked-holders) that only that credential could have closed.

**Test.** `a_silent_reader_is_forgotten_but_still_waited_for_and_comes_back_if_it_lives` and `a_revocation_ends_the_holds_that_only_that_credential_could_close`.
