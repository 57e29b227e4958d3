# A busy host starves the compare

## Found by

Eight ranks that published 1.1 GB with 2% changed on four cores, beside eight busy loops that stood for data loaders.

## How it showed

The trainer was blocked for 5.1, 7.4 and 18.8 s, for 2 CPU-s of work. The machine was overloaded besides.

## Cause

[The compare gives way](../early-announcements.md) so that its deltas leave sooner. But niceness gives way to every program, and at 8 a thread weighs a sixth of the others.

## Fix

Before each extent a thread compares its processor time with the clock. Once it has had under a third of its share of a core, the rest is compared at the caller's priority. The same run was then blocked for 2.3 to 3.1 s.
The real job's median host has a little over a third by its profiles, so it should still give way. That hasn't been run.

## Tests

`work_gives_way_only_while_it_gets_a_core_and_its_caller_never_does`.
