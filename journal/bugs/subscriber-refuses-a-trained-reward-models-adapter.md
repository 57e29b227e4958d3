# A subscriber refused a trained reward model's adapter

**Found by** a tester (a model), before any release had it.

**How it showed.** A strict `Subscriber` refused the LoRA of a reward model that had taken one step, since its base had `problem_type="regression"`.

**Cause.** transformers writes that setting at the first loss. [The comparison of bases](subscriber-takes-an-adapter-on-a-base-with-another-config.md) went by the engines' rule, and vLLM scores by it. A module picks only its loss by it.

**Fix.** A subscriber leaves it out. Engines still compare it.

**Test.** `test_a_reward_models_first_step_makes_no_other_base` in `python/tests/torch_sync/test_adapter_bases.py`.
