# An engine refused a model that was loaded from its own checkpoint

## Found by

An independent tester of the last fixes to the engines (a model).

## How it showed

vLLM refused three sound versions of a model with remote code:

- The file that `auto_map` names imports its class, from a file beside it or from a package.
- The version is an adapter, and its base's class of config works out a value.
- The trainer has put a label into its config, and some function has an argument of that name.

## Cause

All came with [the rule for a version's code](../own-code-of-a-version.md). Saving names and copies the file that defines a class, and the engine compared that with the one that imports it. An adapter had no list of defaults. And any word of the code counted as a read.

## Fix

A class is known by its own name, and must be in the file where the checkpoint defines it, or [that its `auto_map` names](engine-refuses-its-own-auto-map.md). If the checkpoint takes it from a package, that file isn't compared, as on a host that has no files.
We gave an adapter `own_defaults.json` too, and [took that back](adapter-of-code-with-another-default-passes.md). An assignment is no read. Arguments, fields and attributes of `self` count only in a class of config, or [where a dict of settings may reach them](engine-ignores-a-setting-passed-as-keywords.md).
Our first version of that passed over a setting which the class only assigns, if the model assigns it too. Another developer (a model) caught it.

**Left open at first:** a class from a package is compared only by its name, since the engine may lack the package. So any other class of that name passes.

And a class that the checkpoint renames is still refused, if it does so with `Own = Inner`, or if the engine's host lacks the file. Start the engine from the version's export.
The engine follows `import Inner as Own`, and we taught it no further form. An untried rule is for the trainer to say which `auto_map` it was loaded with.

## How it ended

[Settings must now be equal, and code must have the same hash](../equal-settings.md). A file that imports its class from a package has another hash than the one that defines it, so it no longer passes for it. A checkpoint that renames its class needs the allowance that the error prints.

## Test

`test_other_code_must_be_allowed_by_its_hash` and the one after it, in `python/tests/stacks/test_fleet_own_code.py`.

## Cost

An engine can't see that a trainer has another release of such a package.
