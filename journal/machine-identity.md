# Naming a machine, and locking a folder

The fallback to the boot id is superseded, for stores, by [the bug under gVisor](bugs/gvisor-restart-is-a-copy.md).

## Containers that hide the boot id

Two copies must be on two hosts, and a host was the kernel's boot id. LXC and systemd-nspawn mount a made-up one over it
in each container, so two stores on one machine could hold both copies. The name must be the same in every container
of a kernel, differ between machines made from one image, and need no privilege.

| Option | Why not |
|---|---|
| `/etc/machine-id`, the host name | One for each container, and shared by clones. |
| The DMI product UUID | Only root reads it, and small VMs have none. |
| The boot time | It moves with the clock, lxcfs fakes it, and machines that boot together share it. |
| Mount a new `/proc` to see the true boot id | It needs privileges that a container rightly lacks. |
| The time on the kernel's one anonymous inode | Too few bits: machines that boot together could collide, and then nothing can be published. |
| **The file system id of a memfd** | Chosen. |

Every memfd lives on one tmpfs that the kernel mounts for itself at boot, outside all namespaces. Since Linux 5.13 a
tmpfs gets a random UUID, and `fstatfs` gives 64 bits of it. On Linux 7.3 it was the same on the host and inside new user,
mount, PID, IPC and network namespaces. It has not been run under real LXC or nspawn, on an older kernel, or on two machines.

Older kernels give 0, and there the boot id still serves. A store that finds it mounted over refuses to start without
`--host-id`, since a guess could lose data. Virtual machines resumed from one memory snapshot share both ids, which errs
on the safe side.

### The memfd's id isn't always random

On Linux 5.15 without KASLR, 96 boots of one image gave 10 ids, so separate machines counted as one. The kernel mounts that tmpfs
before its generator has a seed of the machine's own. The guess that "random UUID" in the source meant random was wrong.

| Option | Why not |
|---|---|
| Mix in the boot id where it is the kernel's own | A container that hides it would differ from its host, which is the unsafe way to be wrong. |
| Have the leader notice two machines with one id | It can't tell them from two containers. |
| **Trust the memfd only from Linux 6.1 on** | Chosen. All containers of a kernel see one release, so they agree on the source. |

The boot id is drawn when it is first read, long after boot. The limit of 6.1 comes from the kernel's history as remembered here:
the generator was rewritten in 5.17 to 6.1, and now takes the processor's seed and the cycle counter before any file system is
mounted. No kernel between 5.15 and 7.3 was booted to check it.

The systemd unit had the same fault by another road: it passed the host name as `--host-id`, which in a container is the
container's. `enroll` now sets the name only outside a container.

## Locks on NFS

The lock was `flock` on the directory, which NFS keeps to one client. A second node on another client then opened the
store, and deleted the first one's unfinished files as torn writes. The lock is now on a file that is open for writing,
which NFS sends to the server. The directory is still locked too, since emptying the folder removes the file.

The test has no NFS server. It gives the second node another directory with hard links to the same files, which
has the two properties that matter: the directory's lock is its own, and the files' locks are shared.

A counter in the file, which the holder raises and a newcomer watches, would also cover mounts with `nolock`. It was left
out: it delays every start after a crash, and a paused holder defeats it.
