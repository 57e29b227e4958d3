# An open publisher committed an infinity again after a revert

## Found by

A model, as a tester.

## How it showed

An overflow got into a version by a change of dtype, and an operator reverted. The trainer's next publish had the same infinity, and committed.

## Cause

The publisher judged by its own last publish, which was no longer the newest version.

## Fix

[Each publish that has an infinity asks for the newest version](rolled-back-infinity-counts-as-old.md), and [its commit names that version](infinity-in-flight-outlives-a-revert.md).

## Test

`test_what_was_rolled_back_is_not_old`.

## Cost

A rank that has an infinity makes one call to the catalog in each publish.
