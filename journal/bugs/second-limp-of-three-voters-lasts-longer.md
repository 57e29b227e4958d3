# A second limp among three voters lasts longer

**Open.** A leader limped, was replaced and recovered. Its successor began to limp 3 s later, and kept its seat for 9.7 s, in which seven syncs waited up to 1 s each. With five voters the second went after 1.9 s, as the first did.
The second limp of `reshard bench limping-leader` has a sync of 4.4 to 5.0 s, where the first has 1.4 s. These times are from a busy machine.

The likely cause is a rule of [the design](../limping-leader.md): a follower's own stalls excuse up to 10 s of its leader's, and that credit takes 30 s to fade. Three voters need both followers to agree.
The credit is what keeps a starved group from changing leaders, so it wasn't shortened. Only that workload shows the case; it has no test.
