# A long queue silences a rank

## Found by

A trainer host's link that was cut to 5 Mbit/s, with a queue that drops nothing, in [a dense step](../slow-stores.md).

## How it showed

The writer group ended, since a rank had been silent for 40 s. A link that fell from 10 Gbit/s showed it, with 27 MB of deltas on that host. Five runs with fewer deltas or a slower start didn't.

## Cause

The host's own ranks filled its queue, with 5 to 9 s of bytes. Their connections had the windows of the fast link, and each late delta was raced on further connections.
A rank then gave up its sign of life after 4 s, and its connection closed for silence. No new one could be made, since a dial waits 1.5 to 6 s for its first answer. The host dialled 100 times a second.

## Fix

A rank leaves its sign of life open while it searches for the leader, and sends the next as soon as that is answered. A silent connection that still has a call takes others again once the peer is heard.

Keeping the connection alone wasn't enough. The search's own calls time out behind the same queue, so the late answer itself must end the search.

## Tests

`a_silent_connection_that_has_a_call_takes_others_again_once_the_peer_answers`. The rank's part needs over 40 s, and was run by hand behind a standing queue of 3 to 8 s.
