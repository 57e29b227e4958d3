# A drain that couldn't fit was accepted, and stopped publishing

## Found by

An independent tester of the core (a model).

## How it showed

A store was replaced by a smaller one. The drain filled that and never ended, and none of four publishes committed. The job opened a writer for each save, or had memory durability.

## Cause

[The first fix](drain-without-room-stops-publishing.md) counted the room of stores that had the other copy, spared room only for open writers, and never looked at memory.

## Fix

Only stores that may take some copy count. A model that has published within an hour is spared room as if its writer were open. A store checks a copy's room in memory too.

The catalog has no extent's length, and heartbeats don't say what a store keeps in memory. So some drains that can't end are still accepted. They stop at the publishes' room, and `status` calls their copies overdue.

## Test

`a_drain_is_refused_unless_the_others_have_room_beside_the_next_publishes` and `a_drains_copy_is_refused_where_it_would_take_the_publishes_room`. The first had counted a store that could take nothing.

## Cost

A drain that would only just fit is refused for an hour after a publish.
