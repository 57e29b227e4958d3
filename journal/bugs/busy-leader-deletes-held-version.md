# Leases ran out in the leader's own queue

**Found by** an independent tester of limits (a model).

**How it showed.** With 8,000 pins, 512 workers each listed the models once. A connected reader's held version was deleted meanwhile.

**Cause.** Each listing took the leader's one task 0.2 s. That task did all ticks and finished reads before any new request, so the ticks
counted out a lease whose renewals were waiting unread.

**Fix.** The listing is now cheap, and silence no longer ends a hold. Any other burst of slow reads would still have starved renewals and
heartbeats, so the order changed too: one read takes turns with all the requests that came meanwhile. The leader's clock doesn't pass the
arrival of a request that is still waiting, so its queue is nobody's silence. A read whose caller has hung up is dropped.

**What didn't work.** Putting requests before reads would only turn the starvation round. A random choice among them is fair, but the
simulation must repeat exactly.

**Test.** `slow_ticks_slow_reads_and_inputs_all_have_their_turns` and `time_in_the_queue_is_nobodys_silence` in
`crates/node/src/catalog/agenda.rs`, and `nothing_is_read_for_a_caller_that_has_hung_up` in `crates/proto/tests/proto/holds.rs`.

**Cost.** A read such as `latest` waits for the requests that are already queued.
