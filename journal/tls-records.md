# What a byte costs with TLS

## The problem

TLS is on between hosts by default, and hosts have four cores. At 0.2.0 a stager spent 1.41 CPU-s on each GB with TLS, and 0.66 without.
The aim was 0.7. An [earlier profile](credentials-and-tls.md#what-tls-costs) had more time in `memmove` than in the cipher.

## Method

A 32-core Xeon VM with AVX-512 and VAES, at a load of 50 to 65 from builds. It is not the machine of the 1.41: here the release takes 0.89.
So compare rows, which ran in turn, and not machines.

- **Stager, writer, stores:** `reshard bench bulk --durability memory --versions 5 --tls`, twice; the median of versions 3 to 5. CPU-s for each GB that
  stagers received (they also relay half), and for each GB of the model for the others.
- **Both ends:** `taskset -c 9` on `crates/net/examples/measure.rs` with 4 MiB parcels, twice.

## What each change gained

| Code | Stager (range) | Writer | Stores | Both ends |
|---|---|---|---|---|
| The release: rustls with ring | 0.89 (0.86 to 0.94) | 1.07 | 1.96 | 1.18, 1.38 |
| **aws-lc in place of ring** | **0.77** (0.74 to 0.79) | 0.95 | 1.80 | 0.82, 0.86 |
| Also our own record layer | 0.65 (0.63 to 0.70) | 0.80 | 1.65 | 0.68, 0.69 |
| No TLS | 0.42 (0.38 to 0.42) | 0.41 | 1.03 | 0.35, 0.42 |

The two changes gain the same for a stager, and together halve what TLS adds: from 0.47 to 0.23. That is under 0.7 on this machine. By the same ratio the
first machine would take about 1.0, and half of the release's cost would be about what plain TCP takes.

A profile of the last build has, as shares of the whole benchmark: sealing 8.2%, the kernel's copy to the receiver 8.2%, opening 4.6%, and the kernel's copy from the
sender 1.8%. Each byte is sealed and opened once, so sealing costs nearly twice as much. It is the one that reads from memory and not from the cache. Plain TCP lends its pages,
and so leaves that read to the receiver's copy.

## The record layer

| Option | Copies in user space: out, in | Verdict |
|---|---|---|
| **rustls's buffered connection** | 1, 3 | Chosen: the second row above. |
| Its unbuffered one | 2, 2 | Read, not built: 0.23 still seals in a buffer of its own, and moves what it opens into another. |
| The kernel's TLS | 0, 0 | This kernel lacks it, as many do, so there would be two ways to keep. |
| Frames of our own, with keys from the exporter | 0, 1 | Longer records, but no longer TLS, and nothing else to test against. |
| TLS 1.3's records, with rustls's keys | 0, 1 | Built in commit 9fb80dd, and taken out again. |

rustls hands over its keys for this purpose, and still derives the next ones. What we took on is 100 lines: the nonce, the type and padding, and a key update after 2^23
records. The tests have rustls's own record layer at the other end. The one copy that is left takes only authenticated bytes to their place, from the cache.

That interface has no exporter. So the proofs now sign a hash of both directions' first keys, which come from the same secret and the same transcript.

**It was taken out, so the aim is missed: 0.77.** It gained 0.12 CPU-s for each GB, which is about 3% of a reader host's work in a sync at 10% changed. For that we
would have kept our own nonces, key updates and binding of credentials, which nobody but us would review, where rustls has many reviewers. The two paragraphs above describe that commit.

Batches stay at 256 KiB. No other size was tried, since system calls other than their copies are not in the profile's first twenty lines.

## A surprise

With aws-lc, each process's first handshake took 48 to 58 ms of processor time for both ends, which none of the figures above show. It gathers entropy from the processor's jitter.
`.cargo/config.toml` turns that off, so that it is seeded by the kernel as ring was, and the first handshake takes 1.4 to 1.7 ms. Credentials and nonces come straight from the kernel.

It builds with a C compiler alone, with no CMake, and adds about two minutes of processor time to a clean build.
