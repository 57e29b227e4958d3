# A restore calls a sound archive damaged

**Found by** an independent tester of the documented limits (a model).

**Symptom.** A proxy flipped another bit in each of three downloads. `restore` exited with 9, and worked a moment later.

**Cause.** Three wrong downloads counted as damage, however they differed.

**Fix.** An object is damaged only if three downloads in a row are wrong and equal. A listing must succeed between them, since a gateway's page is the same each time too. After twelve downloads that differ, the error is `Unavailable`.

**Test.** `downloads_that_are_wrong_in_different_ways_show_no_damage`.

**Cost.** One listing after each wrong download.
