# A planner that reuses a buffer had every tensor saved with the last one's values

**Found by** a tester (a model).

**How it showed.** A planner cast each item to bf16 in one buffer of its thread. Layers of 0, 1, 2 and 3 all came back as 3. torch's files were right.

**Cause.** `to_shards` resolved all items and kept views of them, and the snapshot came afterwards.

**Fix.** Under any planner but the default one, an item whose memory isn't the state dict's is copied to the host before the next is asked for.

**Cost.** One more copy of each item that such a planner makes.

**Test.** `test_a_planner_may_convert_every_item_in_one_buffer` in `python/tests/torch_sync/test_checkpoint_planners.py`.
