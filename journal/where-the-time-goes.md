# Where the real job's time goes

## The question

At full size, which phase of a sync is furthest from the hardware's limit, and do the machines compute, send, use their disks or wait in it? Is the tail a slow machine, more work, or waiting?
One machine can't tell: the readers' arrays alone are 560 GB, and a tail needs machines that differ. The smallest cluster that can is the job's own 96 hosts.
