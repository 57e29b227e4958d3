# `close` returned although the last version never committed

## Found by

An independent tester of the clients (a model).

## How it showed

A function opened a writer, published and returned. `store.close()` then said nothing of a commit that failed, and left
after 3 s while one was slow. A second `writer.close()` after a `Timeout` returned at once. Each job exited with 0 and
without its last version.

## Cause

The store knew its writers only by weak references, and a writer's `close` consumed the only thing that knew of its
commit.

## Fix

A store keeps the last commit of each writer until that is saved, or a caller has been told why not. A writer keeps its
own too. Every `close` waits for these, however often it is called.

One case needed a rule. A trainer whose wait times out opens a new writer, as documented, and the old commit then fails
because it is fenced. Raising that hours later, at the end of a sound job, would be false. So opening a model again
forgets those of its commits whose caller has had an error.

That rule [was too narrow](recovered-job-fails-at-close.md).

## Tried and rejected

Keeping the writers alive until the store closes. A dropped writer would then never end its group, nor free its
snapshot.

## Test

The first three tests of `python/tests/test_closing.py`.

## Cost

`close` may now wait, or raise, where it returned.
