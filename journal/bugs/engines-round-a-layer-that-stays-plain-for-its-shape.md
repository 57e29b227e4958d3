# Engines rounded a layer that stays plain for its shape

## Found by

A model, as a tester of the engines. The sweep found three more families.

## How it showed

Falcon-H1's `fp8-block` export computed NaN in vLLM. Its mixers' `in_proj` fills no whole blocks, so it stays plain. Granite 4's hybrids did the same in both engines, as OPT would in SGLang and Zaya in vLLM.

## Cause

Those engines build the layer under a name of their own, don't find it in the config's list, and round it to FP8 beside scales that nobody sets. The sweep's tiny models have sizes that fill their blocks, so no such layer was ever plain in it.

## Fix

The list has the engines' names for those families too. The sweep now also leaves all layers of one block plain, and then those of the other. That found Falcon-H1's attention, which our first fix had missed, and the other families, among 94 in vLLM and 70 in SGLang. Listing the name of Zaya's fused layer made vLLM raise for the other block, so `fp8-block` refuses that family.

## Test

`test_vllm_finds_a_layer_that_stays_plain_under_its_own_name` and its twin for SGLang, in `python/tests/stacks/`.

## Cost

A longer list. The families that an engine can't build on CPUs are still unswept, and there only a connector refuses such a version.
