# Calls to a host that was cut off failed one at a time

**Found by** real nodes with many small models. One of three reader hosts was cut off for 12 s, and each model got a version meanwhile. No release had this bug.

**How it showed.** The healthy hosts got their first model after 1.5 s, the second after 3 s, and so on. With 16 or 24 models most came only when the cut had ended.
Release 0.6 took 1.8 s for all 24, and so did a host that was paused instead. Every read was right.

**Cause.** A call isn't silent while its request is still draining into a slow link, so any change in its unacknowledged bytes counted as a sign of life. On a shared connection that count is the kernel's, less the bodies of later frames.
So the head of every frame raised it. The first call to give up wrote its cancel, and that restarted the patience of all the others. Steady new calls could have done the same.
A paused host's kernel acknowledges everything, and the simulation's links count no unacknowledged bytes, so neither showed it.

My first guess was that the calls took turns at dialling. But their errors were not those of a dial.

**Fix.** Only a fall of the count is a sign of life.

**Test.** `what_other_calls_write_to_a_peer_that_is_cut_off_is_no_sign_of_its_life`, in `crates/net/src/mux/tests.rs`.
