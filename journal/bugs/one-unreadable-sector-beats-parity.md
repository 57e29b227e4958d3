# One unreadable sector was more than parity could mend

## Found by

An independent tester of the operator's tools (a model).

## How it showed

On ext4 over a device that gave `EIO` for one block of a base, a pinned version was lost with the other holder. The same block with wrong bytes was mended.

## Cause

The store read block by block, but through the page cache. That reads many blocks as one folio, and fails all of them: 32 or 64, where the extent had 16 columns.

## Fix

After an error a file is read with `O_DIRECT`, which fails only for the bad block. It stays so while it is open, since a disk may take seconds to give up on a sector.

## Test

`any_range_is_read_from_a_file_that_has_left_the_page_cache`, in `crates/store/src/direct.rs`. The tester's case needs a loop device, so it is not among the tests.

## Cost

None for sound files.
