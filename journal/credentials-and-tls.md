# Credentials, TLS, waiting and huge pages

All figures come from a 32-core AMD EPYC virtual machine (Linux 7.3) that was busy with builds, at a load average of 6
to 15. Runs differ by a factor of two, so only large gaps mean much.

## Credentials

One URL must be all that a process needs, roles must differ, and a stager on an inference host has to check readers
without being able to become a writer. The options were weighed and not built:

| Option | Verdict |
|---|---|
| One shared secret per role, proved by HMAC | Whoever can check a role can also claim it, and a single holder can't be revoked. |
| Tokens that the catalog looks up | A new connection would need a quorum, and the secret would cross a plain link. |
| X.509 and mutual TLS | Covers TLS only. Plain TCP and the Unix socket would need a second scheme, and certificates make long URLs. |
| **An Ed25519 key per credential, signed by the cluster's key** | Checked offline, one scheme for all three transports, and 175 characters. |

TLS then needs no identities. The server shows a throwaway raw key, and both sides sign the exporter value. A test puts
a proxy in the middle that ends TLS on both sides, and both ends refuse.

The first plan had each side work out alone whether TLS is due. That breaks when the two disagree about loopback, as
they do through a forwarded port, so the server's first answer now says, and TLS is used if either side wants it.

## What TLS costs

From `crates/net/examples/measure.rs`: CPU-seconds per GB for both ends together, with GB/s in brackets. One request is in flight,
and bytes come from and go to 256 MiB buffers, so they aren't in the cache.

| Run | Parcel | TCP | TLS | Unix |
|---|---|---|---|---|
| one core, first | 64 KiB | 1.15 (0.87) | 1.54 (0.65) | 0.85 (1.18) |
| | 512 KiB | 0.66 (1.53) | 1.06 (0.95) | 0.36 (2.82) |
| | 4 MiB | 0.63 (1.57) | 1.26 (0.79) | 0.31 (3.23) |
| one core, second | 64 KiB | 1.31 (0.76) | 1.57 (0.64) | 1.04 (0.96) |
| | 512 KiB | 0.71 (1.41) | 1.20 (0.83) | 0.38 (2.62) |
| | 4 MiB | 0.61 (1.63) | 1.80 (0.55) | 0.33 (3.03) |
| any two cores, first | 64 KiB | 2.23 (0.48) | 3.64 (0.29) | 2.14 (0.58) |
| | 512 KiB | 0.98 (1.66) | 1.85 (0.80) | 1.14 (1.51) |
| | 4 MiB | 0.78 (2.09) | 1.69 (1.05) | 1.15 (1.59) |
| any two cores, second | 64 KiB | 2.78 (0.37) | 4.28 (0.24) | 2.24 (0.53) |
| | 512 KiB | 1.03 (1.49) | 2.52 (0.57) | 0.65 (2.68) |
| | 4 MiB | 0.85 (1.93) | 2.54 (0.60) | 0.51 (4.03) |

So TLS takes two to three times the CPU of plain TCP on 4 MiB parcels. I expected the cipher to be most of that. In a
profile of the whole program, `memmove` had 17.8% of the samples and AES-GCM 9.7%. rustls copies a record once on the
way out and three times on the way in, counting the copy to the caller.

rustls reads 4 KiB at a time, so it is fed from a buffer of ours, and the socket is read and written 256 KiB at a time.
Its unbuffered interface would save a copy but has no exporter. Our own record layer would save more, and isn't worth
the risk until a link is limited by CPU. Neither was measured then, nor was aws-lc; [both came later](tls-records.md).

A handshake costs both ends together 0.36 ms of CPU without TLS and 0.71 to 0.95 ms with it, on one core. Opening 5,000
connections at once on four threads took 0.52 s and 1.21 s. With TLS the process that held all 10,000 ends used 165 MiB.

## Waiting

Patience is silence, not total time. Two cases break a simple timer around each read:

- A send returns once the kernel has the bytes. On a 10 Mbit/s link, a 4 MiB send returned after 2.3 s and the answer
  came at 3.4 s, so the socket looked silent for 1.1 s while the link was full. The wait therefore also watches the
  lengths of the kernel's queues. With that, the exchange succeeds at a patience of 0.4 s.
- A paused process wakes with its timer run out. Patience is spent in four slices with a system call after each, so a
  pause of any length costs the peer one slice.

A socket joins a runtime only when it first has to wait, and leaves it when it is pooled. So a pooled connection isn't
tied to a runtime that may be gone.

## Huge pages for shared memory

`shmem_enabled` is `never` here, as it often is. Three runs of each way to populate a 512 MiB memfd:

| Method | In huge pages | Populate, ms | Free, ms |
|---|---|---|---|
| `MADV_HUGEPAGE`, then `MADV_POPULATE_WRITE` | none | 368, 364, 362 | 132 to 136 |
| `MADV_COLLAPSE` on untouched memory, then populate | none | 366, 369, 384 | 134 to 145 |
| Populate, then collapse | all | 702, 1226, 673 | 3 to 4 |
| **Touch one byte per 2 MiB, then collapse** | all | 1797, 44, 61 | 3 to 5 |

The kernel skips a range that has no page yet, and copies the pages that exist, so one page per range is best. Readers
gain too: mapping and touching 1 GiB took 4 to 7 ms against 74 to 90 ms, and every reader on a host pays that.

The 1,797 ms is not a fluke. The first huge pages that a program takes were slow in every run, private ones too (1.5 to
3.0 s for 1 GiB), and those that had just been freed were fast. My guess is that the hypervisor takes free memory back,
but I didn't confirm it. Either way, buffers have to be prepared ahead of need and reused.
