# Every voter gave way, and none led

## Found by

An independent tester of the fix for a leader with a wrong MTU (a model).

## How it showed

All links between the voters lost large packets. Each leader in turn gave way, and after 45 s there was none. Reads that had worked
stopped, and `status` couldn't name the links.

## Cause

A leader gave way on the guess that the voters which it missed reached each other, and never campaigned again while its links were bad.

## Fix

A voter that has given way and sees no leader for 10 s may lead again. It keeps that right until its links are well or another leads.

## Test

`voters_whose_links_all_lose_large_packets_end_with_a_leader`, in the voter simulation.

## Cost

The catalog is still without a leader for 10 s or more, once. If the others could have elected one but took longer than that, the voter
with the bad links may take its seat back.
