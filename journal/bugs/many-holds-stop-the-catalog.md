# Very many holds stopped a slow leader for good

**Found by** an independent tester of other testers' leads (a model).

**How it showed.** With 145,000 holds and a quarter of a core, the leader answered nothing, even after all holders had died.

**Cause.** Each tick walked all holds. Once that took longer than a tick's period, the next tick was always due, and went before every
request, and before the entry that would have released them.

**Fix.** A tick looks at about 1,000 holds, and goes on from there at the next. The next tick is counted from the end of the last, and other
work has its turn in between.

**Test.** `a_tick_looks_at_only_some_of_very_many_holds_and_all_have_their_turn` in `crates/proto/tests/proto/holds.rs`, and
`slow_ticks_slow_reads_and_inputs_all_have_their_turns` in `crates/node/src/catalog/agenda.rs`.

**Cost.** A dead holder's holds end one second later for each 20,000 holds in the cluster.
