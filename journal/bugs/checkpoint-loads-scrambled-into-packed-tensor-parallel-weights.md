# A checkpoint loaded scrambled into packed weights of tensor parallelism

**Found by** a tester (a model).

**How it showed.** `dcp.load` into Llama 4 on two ranks mixed the columns of `gate_up_proj`, with no error. torch's files do the same.

**Cause.** torch's planners take a `_StridedShard` for one box, and the reader trusted their items.

**Fix.** Where a DTensor's items are torch's own and `cut_of` gives other boxes, a load replaces them by one item for each true box. A save uses the true box if there is one, and refuses several. Placements that don't say which elements a rank has are refused, as by a `Subscriber`.

We compared both with the true rows for FSDP2 over tensor parallelism, with 1 to 25 rows. On meshes of 2 by 2 and 2 by 4 they agreed. On 3 by 2, torch was wrong on two ranks for 7, 13, 19 and 25 rows, and `cut_of` never was. So merely refusing would have hit ordinary models.

**Cost.** Strided tensors have their boxes worked out twice.

**Test.** `test_a_load_fills_a_packed_weight_of_tensor_parallelism` and the test after it, in `python/tests/torch_sync/test_checkpoint_planners.py`.
