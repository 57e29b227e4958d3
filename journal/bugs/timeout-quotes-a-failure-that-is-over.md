# A `Timeout` quotes a failure that is over

## Found by

An independent checker of launches, holds and watches (a model).

## How it showed

A wait for a version that nobody had published ended with "knows no leader", after the leader was back.

## Cause

A session kept its last failure for 15 s, whatever had succeeded since.

## Fix

A failure names the effort that it held up: reaching the leader, a call, a pull or a put. That effort's success clears it. Quoting only failures from within the call was rejected, since a poll with a short timeout would never learn the cause.

## Test

`python/tests/faults/test_timeout_causes.py`.

## Cost

None.
