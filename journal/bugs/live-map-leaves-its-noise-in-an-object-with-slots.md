# A live map leaves its noise in an object with slots

## Found by

A model, as a tester.

## How it showed

A loader derived a head on another thread, and kept it in a `dataclass(slots=True)` or an unregistered module. Every version was answered from the noise of the learning, off by 6 to 8.

## Cause

The tape sees one thread, and the check's walk entered only objects with a `__dict__`, and no module that wasn't a registered child.

## Fix

The walk enters slots, unregistered modules and deques, so the check fails and the engine's load runs. A plugin's loader gets no map anyway, so this matters for the engines' own code. A tensor that only compiled code holds is still caught only if the tape saw it made.

## Test

`test_the_check_reaches_slots_and_unregistered_modules` in `test_live_maps.py`.
