# A plain cluster acted on a flipped bit

## Found by

A model, as a tester, with a proxy that flipped chosen bits.

## How it showed

In a cluster made with `--plain`, `latest` gave 23166 where it was 23102, and `remove(23100)` deleted version 23102.

## Cause

Only tensors' bytes had checksums. TLS covered the rest, and TCP's 16 bits don't.

## Fix

Without TLS, a CRC-64 follows each message and each header of a shared connection's frames, since a flip in a stream's number would give a sound answer to the wrong call. A mismatch ends the call or the connection, and the caller tries again.
Raft's messages travel as payloads, which a checksum on messages alone would have missed, so they have one too. A flip in a length or a keepalive makes the next checksum fail, or ends as a silence.

A client of a plain cluster asks for this in its handshake, and the server agrees. Release 0.7 does neither, so both releases work together. The proofs cover both openings.

| Option | Why not |
|---|---|
| One checksum over each whole frame | Tensors' bytes would be summed twice, and a lent or directly read payload would need a pass of its own. Raft shares no connection. |
| A new version of the protocol | Both ends would have to agree on who is plain, which on loopback they needn't. |

## Test

`a_plain_cluster_notices_a_changed_bit_in_a_message_or_a_guarded_payload` and `a_plain_cluster_notices_a_changed_bit_in_a_shared_connection` flip a bit of each byte in turn. `a_client_that_asks_for_no_checksums_gets_none` stands for release 0.7.

## Cost

8 bytes for each message and frame in a plain cluster, and nothing with TLS or on a Unix socket. It wasn't timed. A connection with release 0.7 at either end has no checksums.
