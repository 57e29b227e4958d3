# A bit flipped on an `http://` connection was imported

## Found by

An independent tester of the documented limits (a model).

## How it showed

A proxy flipped one bit of a download. The import exited with 0, and the version had a wrong element.

## Cause

Neither a range of an object nor a safetensors file has a checksum.

## Fix

Without TLS, a range counts once two downloads in a row agree.

The object's ETag was the first idea. It is an MD5 only for some uploads and some kinds of encryption, and needs the
bytes in order, whereas an import reads ranges in parallel and in several sweeps. Refusing `http://` would have broken
every private server. Damage in the server, or in a proxy that ends TLS, is still unseen.

## Test

`a_download_that_is_damaged_on_its_way_is_not_imported` in `crates/cli/tests/remote/bucket.rs`.

## Cost

An import over `http://` downloads everything twice.
