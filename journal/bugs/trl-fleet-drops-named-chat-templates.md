# A fleet's versions lacked named chat templates

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

The export's tokenizer left a request's tools out of the prompt.

## Cause

transformers saves such templates in `additional_chat_templates/`, and only the folder's top level was published.

## Fix

The whole tree is published.

## Test

`test_a_fleets_version_has_the_config_and_all_chat_templates_though_trl_gathers_it`, in `python/tests/stacks/test_trl.py`.

## Cost

None.
