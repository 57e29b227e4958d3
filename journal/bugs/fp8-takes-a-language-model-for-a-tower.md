# A preset took a language model for a tower

## Found by

A tester (a model), before a release had it.

## How it showed

A model that is built as InternVL's own code builds it was refused in `fp8-block`: "quantize found nothing to quantise".

## Cause

The language model was the part whose config `get_text_config` gives. That knows only a few names, and a model's own code may use another, such as `llm_config`.

## Fix

If no config names a part for text, the language model is the part that can generate.

## Test

`test_a_language_model_that_the_config_doesnt_name_is_the_part_that_generates`.

## Cost

None.
