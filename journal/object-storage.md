# Reaching object storage

Imports, exports and the archive all move many gigabytes to and from S3. They share one crate, `reshard-objects`, over the library `object_store`.
The library signs requests and finds credentials. The crate replaces its checksums, its retries and its timeouts.

## Checksums

The plan was CRC64NVME, which costs almost nothing. Before relying on it, we sent SeaweedFS 4.18 uploads with a wrong checksum of each kind:

| Header | Answer to a wrong value |
|---|---|
| `x-amz-checksum-crc64nvme` | 200 |
| `x-amz-checksum-sha256` | 200 |
| `x-amz-content-sha256`, the signed hash that the library sends by default | 200 |
| `Content-MD5` | 400, `BadDigest` |

A server that ignores a checksum doesn't say so. Every upload therefore carries `Content-MD5`, the oldest of the four, and the SHA-256 is left out. The library takes headers only for a
whole client, and this one should be signed. So each upload gets a client of its own, on shared connections and credentials.

A ranged read has no checksum in S3. An ETag is an MD5 only for some objects, and then of the whole object. Reads rely on TLS, and the archive checks its own hashes.

## Retries and timeouts

The library repeats neither a `BadDigest` nor a listing whose body is cut off, so its retries are off, and one loop repeats whole requests. Two requests aren't safe to repeat after a lost answer:

- A conditional write then meets its own object. It compares the bytes.
- The completion of a multipart upload may then find no upload. Each upload has a random mark in its metadata, by which it knows its object.

The library limits a whole request's time, which 32 parts on a slow link would all exceed together. Our transport fails a request only after 60 s in which no byte has moved.

Errors quote only the code and the message of a refusal, since its other fields may repeat the session's token. Known secrets are blanked as well.

## What went wrong

- Every upload hung at first. In `object_store` 0.14.3, `HttpRequestBody::is_empty` gives the opposite answer for a payload. Its feature `aws-core` doesn't compile alone either.
- SeaweedFS's parts talk over sockets in `/tmp` that are named by port, so two servers in separate network namespaces would share them. Each test's server gets its own `/tmp`.
- Each test took 19 s. A new server makes one volume, and then holds writes for 15 s before it makes six more. With one volume, it is ready in under 3 s.
- Tests with `AWS_MAX_ATTEMPTS=1` failed 5 times in 10 while processes and the disk were stalled. The server answers 500 now and then, and it finishes the writes of a client that has ended.
  The tests now keep the default retries, cut an export off with 403, and wait until the proxy is idle.
