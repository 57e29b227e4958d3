# Under gVisor a restart is taken for a copy, and each sandbox for a host

**Found by** an independent tester (a model), with Debian's `runsc`.

**How it showed.** Three voters stopped cleanly, and a second sandbox started them on the same folders. All took their folders for copies, and the catalog stayed down.
Releases of gVisor that have a boot id draw one for each sandbox, so two stores on one machine could also hold both copies of an extent.

**Cause.** gVisor gives neither times of birth nor handles, so `origin.rs` fell back on inode numbers, which each sandbox gives anew. And before Linux 6.1, which gVisor claims to be, a store
trusted the boot id unless it saw something mounted over it.

**Fix.** Both guesses are gone. Only a time of birth or a handle tells a copy. Only the kernel's own random id names a machine for a store, and without that it needs `--host-id`.
A client whose kernel has no boot id at all, as with Debian's `runsc`, failed to open. It now draws a name for itself.

**Weighed.** Recognising gVisor, by `dmesg` or by its release string, would have spared older kernels the flag. The next sandbox would have been missed.

**Cost.** A copy on FUSE is never noticed, where a changed inode number used to show some. Stores on kernels before 6.1 need the flag.

**Tests.** `only_a_time_or_a_handle_tells_a_copy` and `a_store_whose_kernel_does_not_name_its_machine_needs_a_host_id`.
