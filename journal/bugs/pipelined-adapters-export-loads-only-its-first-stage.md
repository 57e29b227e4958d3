# A pipelined adapter's export loaded only its first stage

## Found by

A model, as a tester of the trainers' clients.

## How it showed

With `target_modules="all-linear"` on two stages, PEFT loaded 14 of the export's 28 layers, and said nothing.

## Cause

PEFT replaces that word on each rank with the layers that it finds there, and the files came from rank 0 alone. For the same reason a merged LoRA on a tied embedding left the config tied, since only the last stage knows the tie.

## Fix

When a publisher opens, the ranks exchange what their files say of their layers. Lists of layers are united, a tie that any rank undoes is undone, and any other difference between adapters is refused.

## Test

`test_a_pipelines_files_describe_all_of_its_stages` in `python/tests/torch_sync/test_same_model.py`.

## Cost

Two more votes at opening.
