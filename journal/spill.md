# Whole versions that don't fit in memory

## The problem

A host of the real job has 16 GiB, of which its readers' arrays take 8.75 GB. The first version comes whole, and the old stager
wanted two more copies of the host's demand, so the job didn't start. Smaller cases failed too: an idle neighbour's large view made a small
reader fail, and a read that could never fit first evicted other models.

## Options

None was timed against the others, since each but one breaks something.

| Option | Why not |
|---|---|
| Write into the arrays as parcels arrive | A failed read would leave them torn, and the pause would be the whole transfer |
| Stage and apply a window at a time | The same, and a replica couldn't vote before it writes |
| Map a file as the buffer | A failing disk then kills the reader with `SIGBUS` |
| **A file that is written and read with system calls** | One more copy, through the page cache |

The file has no name, so a crash leaves nothing. Its blocks are reserved first, and it leaves room for the catalog and the store. The
reader checks each parcel against the store's checksum as it reads, 32 MiB at a time.

The default budget follows the memory that is free. A fixed share of the machine was wrong in both directions: the arrays may take
half of it or nothing.

## What it costs

- At the real size the slowest reader's first pause is 10 s, with disks of 200 MB/s.
- A disk that fails in mid-apply leaves the arrays torn. The error says so, and the reader's version becomes `None`. Reading the file once
  beforehand would make that rarer and not impossible, for twice the pause.

## What I got wrong

A reader that found the file damaged failed, rightly, and then failed on every retry: the node never reads what it has spilled, so
it handed out the same file until the next version. The reader now names that file in its next request, and the node pulls afresh.
Naming the file, and not the version, keeps a second reader's complaint from condemning the new one.
