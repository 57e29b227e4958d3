# The wheel, and the examples of deployment

## The wheel

Built on Debian 12, it needed glibc 2.34, while vLLM's own installs on 2.28. A manylinux container would do, but needs a container engine wherever a release is built. maturin's `--zig` needs
only pip, and auditwheel agrees with its tag. `scripts/check` installs that wheel with no compiler on the path, and runs the README's example from it.

## The oldest kernel

Of the calls that the product makes, the newest that it can't do without is `F_SEAL_FUTURE_WRITE`, of Linux 5.1, which stops a reader from writing to the host's staged version. Hosts with glibc 2.28 often
have 4.18. With a seccomp filter that refuses the seal, reads did reach a spill file, but only as if memory were short, and nothing said why. Sharing the memory unsealed would let one reader spoil another's
weights. So a node tries the seal when it starts, says what is missing, and goes straight to spill files. No real old kernel has been run.

## The examples

Each fault was first reproduced with the real scheduler, inside namespaces.

| Example | Before | After |
|---|---|---|
| Slurm 22.05, one host, eight stand-in GPUs | Both `--gres=none` steps: "Invalid Trackable RESource (TRES) specification" | With `--gres=gpu:8`, the stager joins and all eight tasks find its socket and their GPUs. |
| systemd 252, the node's port taken for 12 s | Failed for good after 5 restarts | Up after 9 |
| Kubernetes | Not reproduced: there was no container runtime. | Its API server, 1.34, accepts the file strictly. A test runs each pod's command and probes. |

A `sizeLimit` on the stagers' `emptyDir` would have done nothing: the kubelet measures it by walking the folder, and spill files have no names. `--spill-disk` alone still shares the kubelet's disk with
images and logs, so the worker could be evicted for the stager's file. The stager has both a volume of its own and that budget.

The node could have answered probes without TLS on the same port, by looking at the first byte. The kubelet probes over HTTPS without checking the certificate, so the example does that instead.
