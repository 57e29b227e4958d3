# Hung calls fill a connection for good

## Found by

An independent reading of the [shared connections](../one-connection-for-each-pair.md) (a model), and then a test with a server whose calls hang. No handler of a real node was seen to hang so.

## How it showed

A client gave up 512 calls that the server never finished. The server then cancelled every later call of that client, of any kind.

## Cause

A server counts a stream until its handler ends, and a client only until it cancels. So the client saw an empty connection that answered its pings, and never dialled another.

## Fix

A server that has no room for a stream also dismisses the connection.

## Tests

`calls_that_hang_at_the_server_shut_no_later_one_out`, in `crates/net/tests/net/streams.rs`.
