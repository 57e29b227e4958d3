# An import gets `Full` while deleted versions await freeing

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Just after a quick trainer's publishes, `import` exited with 8. A moment later the stores reported 55 of 64 MiB free.

**Cause.** The import's check refused on one heartbeat's figure, unless a publish was open.

**Fix.** The lack must last 5 s, as for a publish.

**Test.** `test_an_import_waits_for_the_room_of_a_version_that_was_just_removed`.

**Cost.** A true refusal takes 5 s.

**Since then,** [the stores say when they have freed it](unknown-room-counts-as-enough.md), and that wait is gone.
