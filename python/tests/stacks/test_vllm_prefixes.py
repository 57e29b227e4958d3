"""Pairing the layers of a checkpoint with a version's. A number stands for each tensor's form."""

from reshard.vllm._prefixes import renamed


def stack(prefix: str, layers: int, form: int, kinds=("q.weight", "k.weight", "v.weight")) -> dict:
    return {f"{prefix}.{layer}.{kind}": form for layer in range(layers) for kind in kinds}


def test_only_the_stack_that_the_version_has_is_renamed():
    others = {**stack("vision.layers", 4, 1), **stack("mtp.layers", 1, 2), "head.weight": 3}
    version = stack("model.layers", 2, 2)
    assert renamed({**stack("model.text.layers", 2, 2), **others}, version) == {**version, **others}


def test_stacks_of_one_form_are_told_apart_by_their_names():
    known = {**stack("a.encoder", 2, 1), **stack("z.decoder", 2, 1), "z.decoder.1.bias": 1}
    assert "decoder.1.bias" in renamed(known, {**stack("encoder", 2, 1), **stack("decoder", 2, 1)})


def test_a_stack_of_another_kind_or_with_a_known_prefix_is_not_paired():
    known = {**stack("layers", 2, 1), **stack("vision", 2, 1)}
    assert renamed(known, {**stack("layers", 1, 1), **stack("heads", 2, 1, ("q.weight", "a", "b"))}) == known
