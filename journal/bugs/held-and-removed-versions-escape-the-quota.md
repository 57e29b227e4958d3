# Held and removed versions escape the quota

**Found by** an independent tester of the catalog (a model).

**Symptom.** By holding and then removing each version, a team kept 48 MB under a quota of 8 MB.

**Cause.** Only visible versions counted, so that `rm` would always be a way out.

**Fix.** A removed version counts while anything more than a lease holds it. Counting only the team's own holds was considered, but a node takes holds under its own credential, and the rule would depend on who asked.

**Test.** `a_hold_counts_and_a_lease_never_does`.

**Cost.** `rm` no longer frees the quota from somebody else's live hold. It needs level 2.
