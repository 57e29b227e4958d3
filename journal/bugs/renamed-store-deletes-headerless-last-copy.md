# A store with a new id deleted the only right bytes

## Found by

An independent tester of the stores (a model).

## How it showed

A store came back with a damaged `node.json` and a file without a header, whose bytes were right. It was told to delete
that file before repair had begun. The other copy had a wrong bit that nobody had met yet.

## Cause

Files without a name were freed once their store lacked nothing and every extent had one holder that claimed a copy.
Under its new id the store lacked nothing, and the other holder's claim had not been read back.

## Fix

They stay until every extent has two holders that run, have reported, and have read back all that they found at their
start. The leader first waits until the store's old id would count as dead. So either both copies were there, or repair
has read and checked every byte.

## What else was tried or weighed

The tester's own case no longer showed once files had parity and a second header, but the rule was still wrong for
larger damage and for files of earlier releases. Having all holders read everything back would be a stronger proof, and
would read the whole cluster for one torn file.

## Test

`a_store_with_a_new_id_keeps_its_nameless_files_until_repair_is_done` and
`nameless_files_stay_until_the_holders_have_read_back_what_they_found_at_their_start`, in
`crates/proto/tests/proto/repairs.rs`.

## Cost

Such files stay 3 s longer, and for as long as any extent of the cluster lacks a copy.
