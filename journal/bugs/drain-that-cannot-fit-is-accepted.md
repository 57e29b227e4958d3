# A drain that couldn't fit was accepted, and stopped publishing

## Found by

An independent tester of the core (a model).

## How it showed

A store was replaced by a smaller one. The drain filled that and never ended, and none of four publishes committed. The job opened a writer for each save, or had memory durability.

## Cause

[The first fix](drain-without-room-stops-publishing.md) counted the room of stores that had the other copy, spared room only for open writers, and never looked at memory.

## Fix

Only stores that may take some copy count. The leader and the store check the room in memory too. Sparing room for closed writers [was tried and undone](drain-refused-after-a-single-publish.md).

The catalog has no extent's length, and heartbeats don't say what a store keeps in memory. So some drains that can't end are still accepted. They stop at the open writers' room, and `status` calls their copies overdue.

## Test

`a_drain_is_refused_unless_the_others_have_room_beside_the_next_publishes` and `a_drains_copy_is_refused_where_it_would_take_the_publishes_room`. The first had counted a store that could take nothing.
`test_a_drain_that_is_undone_meanwhile_does_not_say_drained` relied on such a drain being accepted, and now stalls it with a cut link.

## Cost

None.
