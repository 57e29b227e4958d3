# A site's round trip comes from a delay line

## The problem

Sites are 40 to 150 ms apart, and the benchmark's links added no latency. So nothing measured how many round trips a sync takes, or whether its windows fill a long link.
The usual tool is netem, but the kernels of the test machines have only `tbf`, `htb` and `fifo`. They do have TUN devices.

## The options

| Option | For | Against |
|---|---|---|
| netem | No code | Not in these kernels |
| VDE's `wirefilter` between two TAP devices | Debian packages it | One more package and three more processes for each site. It passes single frames, so the kernel must cut up and checksum every packet. It was not measured. |
| A TCP proxy that waits | No devices | It answers handshakes and acknowledges bytes itself, so it hides slow start and small windows, which are what we want to see. |
| Two TUN devices and a queue in the kit | 100 lines. With `IFF_VNET_HDR` it passes whole packets of 64 KiB, as a veth pair does. | Its threads compete with the job for processors, so they run at a higher priority. |

We chose the last. A site without a round trip gets a plain veth pair. Either way a token bucket at each end sets the rate, and the kernel counts the bytes.

## What it carries

Plain TCP flows with BBR, from their third second to their sixth, on a busy 32-core VM:

| Link | Round trip asked for | A `connect` took | Flows | Payload |
|---|---|---|---|---|
| 100 Mbit/s | 80 ms | 85 ms | 8 | 99 Mbit/s |
| 1 Gbit/s | 150 ms | 161 ms | 1 | 145 Mbit/s |
| 1 Gbit/s | 150 ms | 155 ms | 8 | 960 Mbit/s |
| 1 Gbit/s | 150 ms | 151 ms | 32 | 999 Mbit/s |
| 10 Gbit/s | 150 ms | 151 ms | 96 | 5.6 Gbit/s |

One flow is limited by the kernel's largest send buffer, 4 MiB by default. The kit could raise that in each namespace, and doesn't: users' hosts have the same
default, and the same slow start after an idle spell. The product has to fill the link under those settings.

## Smaller choices

- **Each far site has its own router**, with one link to the trainer's. Cutting that link leaves the site's hosts in touch with each other, as a real outage does.
- **Crossings are counted against the published bytes**, which are one copy of what the stores took. The sum of the readers' patches was the other candidate, but it grows with the number of different cuts, and would excuse a design that sends each cut across.
