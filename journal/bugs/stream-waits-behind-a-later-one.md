# A stream waits behind a later one, whatever its rank

## Found by

An independent reading of the [shared connections](../one-connection-for-each-pair.md) (a model), and then tests on loopback sockets.

## How it showed

- A stream that was alone found the socket full, and waited without a queue. If another stream then kept a queue, the first wasn't woken. It would go on only when credit came, or after a quarter of its patience, which is 2.5 s at a store.
- A stream that nobody read counted the other streams' unacknowledged bytes as its own. So it never looked silent while they flowed, and kept its parcel.

## Cause

One set had every stream that couldn't write, whether it lacked room or credit. That set was woken and emptied only once no stream had a queue, which on a full link is never.

## Fix

The set has only the streams that have credit and no queue. It is also woken whenever a stream queues bytes, since its members may then queue too, and take their turn by rank.

The waking has a cost beside a sick far keeper, whose story allows 5 virtual seconds for a whole version. That took 4.1 s without it and takes 4.6 s with it.
Before "Don't leave a far store whose answer waits behind its other bytes", it took 4.35 s and 5.03 s, and so failed. The difference isn't traced.

## Tests

`a_stream_that_waited_alone_joins_the_queue_that_another_begins` and `a_stream_without_credit_takes_no_life_from_the_others`, in `crates/net/src/mux/tests.rs`.
