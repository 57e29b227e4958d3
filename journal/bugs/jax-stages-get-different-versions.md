# JAX processes that read different models no longer get one number

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

Two processes read two stages that are published in lockstep, and got versions 2 and 1. Release 0.5 raised while one stage lagged.

## Cause

Processes now agree only with those that read their model. Giving all the number of process 0 had given the others a wrong version for a pin, or for `latest`.

## Fix

The change stays, since nothing tells stages from unrelated models. The changelog now has the upgrade step: give all processes one number, or publish the stages as one model.

## Test

None is new, since no code has changed.

## Cost

A program that relied on the error must name its version.
