# A replaced trainer took its model back

## Found by

An independent tester of launches (a model).

## How it showed

A paused launch was replaced. When it woke, it followed the guide's loop, opened again and fenced the live one. Workers then got
the two launches' weights in turn.

## Cause

Fencing ordered groups and not launches, so any launch could open a newer group.

## Fix

The catalog remembers each model's newest launch, and refuses any other that has had a group, with the code `launch_replaced`. A
trainer that draws a launch after each failure says which one it continues. [Replaced launches](../replaced-launches.md) has the
rule.

## Test

`test_a_replaced_trainer_takes_the_model_back_only_with_a_new_launch` in `python/tests/test_succession.py`.

## Cost

It takes feature level 2, and a launch's id in each group's entry and for each model. Any trainer that opens a model, even by
mistake, ends the running launch for good. Each checkpoint's save is still a launch of its own, so a woken trainer's `dcp.save`
isn't refused.
