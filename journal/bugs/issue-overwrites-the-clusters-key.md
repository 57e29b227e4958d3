# `credential issue --out` replaced the cluster's key

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`reshard credential issue admin --out admin.url` succeeded, and no credential could ever be issued again.

## Cause

`--out` replaced any file. The guide advises an issued `admin` credential for daily use, and names files after their roles.

## Fix

It refuses a file that has a credential. That goes for issued ones too, since the file may be the only record of the id that `revoke` needs. Other files, such as an empty one from `mktemp`, are still replaced.

## Test

`issuing_replaces_no_credential`, in `crates/cli/tests/roles.rs`.

## Cost

A script that rotates a credential must move the old file away first.
