# The catalog's second format

Superseded by [tagged-wire](tagged-wire.md).

A version's step is a new field of stored types, and postcard is positional. Folders of format 1 had to open whole.

| Option | Why not, or why |
|---|---|
| Keep the step inside `meta` | It changes what users get back, and the next field would meet the same problem. |
| Rewrite the log and snapshot at the first start | It needs room and its own crash safety, and voters start one by one. |
| New variants for commands, and trailing fields for snapshots | The old shapes would stay in the live types for ever. |
| Mark each command and snapshot, and convert old ones on reading | Chosen. Nothing is rewritten, so there is no half-migrated state. |

Format 1 has no header, and a snapshot starts with the number of models, which can be any varint. So no ordinary first
byte is free. The mark is `80 00`, a zero with a needless second byte, which postcard never writes.

The earlier release would read that mark as a zero and go on. So `node.json` gets the new number before anything else is
written, and that release stops there.

Decoding is not all. Voters take snapshots at different points and replay the rest, so a command whose effect changes
between releases would make them diverge on an old log.
