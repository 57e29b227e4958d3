# A dead holder's hold outlives an election

**Found by** an independent tester of the documented limits (a model).

**Symptom.** A holder was killed, and the leader restarted 5 s later. The hold stayed, and a publish got `Full`.

**Cause.** The leader waits 30 s after a lifeline has closed, in case the holder speaks again, and kept what it had seen only in memory.

**Fix.** It logs the death at once, and logs a retraction if the hold is renewed. A new leader ends such a hold if nobody renews it within 30 s. Ending it at once was no option, since a reader may be about to take a dead node's hold over.

**Test.** `a_death_outlives_an_election_unless_the_holder_speaks_again`.

**Cost.** A new command, at level 2. A holder that dies before it has a lifeline to the new leader still leaves no proof.
