# Messages and the catalog have named fields

Up to release 0.4 a message was the postcard encoding of a live type. Postcard stores no tags, so any new field or variant
raised the protocol's number, and peers with different numbers refused each other. The number reached 6 in four releases, and every
upgrade stopped every job. The catalog had the same problem on disk: a field cost a new format, a copy of each type that
contains it, and a conversion. The work that follows (stand-ins, sites, saving after the commit) adds fields by the dozen.

## Options

The manifest is the longest message on a sync's path. These are the 4,352 entries of the real job's, on 32 stores, in a scratch
program with copies of the type. Times are the least thread CPU time of 300 runs, on a machine that was busy, so trust only their ratios.

| Encoding | Bytes | Encode, µs | Decode, µs | Verdict |
|---|---|---|---|---|
| postcard, as before | 91,266 | 43 | 115 | It can't change. |
| minicbor's derive, numbered fields | 110,696 | 155 | 85 | The best tagged numbers. See below. |
| prost | 126,078 | 119 | 451 | It allocates twice for an entry. It has no tuples, sets or maps with struct keys, so each type would need a twin and two conversions. |
| serde with minicbor-serde, the types as they were | 304,183 | 599 | 638 | Names are 30 bytes of an entry, and a hash as 16 numbers is 31. |
| serde with ciborium, one-letter names, hashes as bytes | 145,512 | 240 | 1,017 | The same bytes as the next, and slower to read. |
| **serde with minicbor-serde, one-letter names, hashes as bytes** | 145,512 | 275 | 273 | Chosen. |

The first plan was minicbor's derive. It saves 35 kB and 0.2 ms for each host and sync, in a sync that takes a
second or more. Against that:

- It puts an attribute on every field and variant of about 150 types, and two changes made at once pick the same number.
- openraft's messages have only serde's traits, and the reports are JSON too, so most types would derive both, and Raft would need the serde bridge anyway.
- The golden samples are made from `Deserialize`, and nobody has to list them. minicbor's `Decode` reads a concrete decoder, so it can't be sampled.
- With names, the old formats convert with no code: the frozen type is encoded as CBOR, and the live type is decoded from that. A new field gets the same default
  for format 1 as for last week's format 4. This deleted the conversion macros, 165 lines.

The price is that a name is now part of the format, so a rename needs `#[serde(rename)]`. The golden test says so.

## What each measure gains

| Measure | Gain |
|---|---|
| One-letter names in `ManifestEntry`, `Placed`, `Located`, `Order`, `ParcelName`, `Hop`, `Member` and `SourceShare` | 22 bytes of a manifest's entry |
| A hash as a string of bytes | 14 bytes of each. Released formats have hashes with no length, so their records use `[u8; 16]`. |
| Gathers, stencils, grants and signatures as one string of frozen bytes | They stay as small as they were. They are hashed or signed, and so could not change anyway. |

A snapshot takes about 44 bytes for an extent, up from 36. The catalog's estimate went from 40 to 48, and its limit from 1 GiB to 1.25, so that a catalog
that 0.4.0 filled with manifests still takes versions. Whole syncs were not timed for this entry.

## The handshake

Each side sends its highest version where 0.4.0 expects the only one, so that release prints its usual error. The lowest follows, unless the highest is 6 or less.

The proof used to sign the *re-encoded* `Hello`. With skipped fields, two releases would then sign different bytes and refuse each other. It now signs the bytes that were
sent, ranges included, which also stops anyone between them from lowering the version. The same trap was in `Stores::epoch`, which a rank and the leader each compute
from the list, and in a parcel's checksum. Both now hash named fields.

## Unknown requests

serde reports an unknown variant only as text, and nothing may match text. So the rule is about the bytes: sound CBOR that is not the expected type gives
`unknown_message`, and anything else `malformed_message`. A server answers the first and keeps the connection.

## Golden samples

The old files had to be equal to today's samples, so any change replaced them. Now each kept sample must decode, and every value in it must come out again
when it is encoded. That fails for a field that is removed, renamed, retyped or added without a default, and so a name can't be reused. A mark for "released" would be forgotten,
so the file is named after the workspace's version, and only the current version's file is ever written.

## The feature level

Skipping is wrong for a field that changes what a command does: two voters would then hold different catalogs. Such a field or command waits for the cluster's level, which is in the log.
[An operator raises it](rolling-upgrades.md). What had to be in this release is the refusal: a voter reads no entry or snapshot of a level that it lacks, and the leader turns such a node away.

## Errors' text

Five places matched our own errors' text: an older catalog, a forgotten request (by comparing whole errors), EIO from the Raft log, a rank's refused shards in a checkpoint's save, and changed tensors in
the vLLM trainer. Each has a code now. An unknown code reads as none, so the kind still decides.

The trainer's match had relied on something that a code first lacked: the other ranks' `Conflict` quotes the failed rank's message, so all of them matched it and reopened. A test with one changed rank
showed that only that rank had the code. A rank's `Leave` now carries it. The leader passes on only that code, since `older_catalog` in a group's error would make the others look for another leader.
