# One `remove_model` took effect twice

## Found by

An independent tester of the catalog (a model).

## How it showed

The answer to a `remove_model` was lost. Another job made 1,100 changes, and a new launch committed a version. The client's retry then
removed that version too, and the call succeeded.

## Cause

The catalog remembered the last 1,024 changes by a random number, and took one that it didn't remember for new.

## Fix

A client first asks how many changes the catalog has made, and sends that count with every attempt. If the catalog has forgotten any
change since that count, it refuses an attempt that it doesn't remember. The client reports that as a `Timeout`, since the outcome is
unknown. Reverts do the same.

Entries from earlier releases have no count and are applied as before. They also don't add to the number forgotten: each voter replays
a different share of them after its last snapshot, so the voters would disagree.

## What was tried

A longer memory only moves the limit. The client's last stamp would have spared the round trip, but an idle or new client's is old, and
its first attempt would be refused.

## Test

`a_change_that_may_have_been_forgotten_is_never_made_again`, in `crates/proto/tests`.

## Cost

One more round trip for each pin, removal, setting and revert. Commits and reads pay nothing. A change that is cut off while [8,192](burst-of-changes-is-refused.md)
others are made ends in `Timeout`, even if it never arrived.
