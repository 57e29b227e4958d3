# A subscriber missed the order of adapters, and whether they were on

**Found by** a tester (a model).

**How it showed.** A strict fetch passed with two DoRAs active in another order, and with the trainer's adapters disabled. The outputs differed.

**Cause.** `active_adapters.json` had only a set, and only for several adapters.

**Fix.** It has each adapter's place, negated if it is disabled, also for a single one. Plain LoRAs share the first place, as all adapters do in older versions, so those load as before. An adapter's checkpoint has no such file, so there a disabled adapter is refused on either side. A worker that switches after its subscriber was made has still chosen for itself.

**Cost.** A version of a whole PEFT model with one adapter has one more small file.

**Test.** `test_adapters_must_be_active_in_one_order_unless_they_add_up` and the test after it, in `python/tests/torch_sync/test_adapter_bases.py`.
