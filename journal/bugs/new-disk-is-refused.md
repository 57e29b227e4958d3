# A new disk that showed one of its folders was refused

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** A disk that had been mounted whole was replaced by a bind mount or a subvolume. The store said that it wasn't mounted.

**Cause.** Any folder that lay deeper in its file system passed for the mount point.

**Fix.** That holds only on the system's own disk, which is the one with `/` or a container's `/etc/hosts`. Asking for the same path inside and outside a container would have missed most volumes.

**Test.** The cases in `crates/proto/src/site.rs`.

**Cost.** A volume whose host-side mount point lies on a third file system [isn't always recognised](volume-on-a-third-file-system.md) when its disk is absent.
