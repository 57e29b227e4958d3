# A rehearsal overwrites DeepSeek's absorbed attention on Blackwell

## Found by

A model, as a tester.

## How it showed

With kernels stubbed, `w_kc` and `w_vc` were off by 2,047 times their norm while a version was staged, and for good after a refused one.

## Cause

A rehearsal gives packed scales the value 1, and the loader derives those two from them. They are plain attributes, and the guard knew only parameters and buffers.

## Fix

The guard lists what is allowed: a rehearsal writes only to memory that it has made itself. That needs no walk, and covers vLLM and drafts too.

## Test

`test_planning_leaves_what_a_loader_derives_as_it_was` in `test_sglang_live.py`.
