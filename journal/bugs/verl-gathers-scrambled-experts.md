# verl's gathered export had scrambled experts

## Found by

Running the megatron-bridge that verl 0.10 pins, which is 0.6.2, on megatron-core 0.21.

## How it showed

With `moe_mlp_glu_interleave_size`, `source` refused the release, and verl fell back to Bridge's gathered export. Its logits differed from Megatron's by 0.15, against 2e-7 without the setting. The refusal's text gave other trainers the same advice.

## Cause

That release's export doesn't know the setting. We checked settings only for a checked release, and not at all with a LoRA, quantisation-aware training or a quantised rollout.

## Fix

Settings are checked first, for every release and every way to publish. Interleaving is refused unless the release is a checked one.

## Test

`test_verl_publishes_shards_and_gathers_only_what_cant_be_recorded`.

## Cost

Each job with Megatron under verl makes Bridge's provider once more.
