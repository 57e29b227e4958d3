"""What a warm-up derives from weights is made anew at its address. Nothing else is touched."""

import pytest
import torch

from reshard._engines.live.derived import Derived


def padded(layer):
    made = layer.weight.new_zeros(6, 4)
    made[:4] = layer.weight.t()
    return made.view(2, 3, 4).permute(1, 0, 2).contiguous()


def joined(layer):
    made = torch.empty(5, 4)
    made[:4].copy_(layer.weight)
    made[4].copy_(layer.bias)
    return made.mul_(2)


RECIPES = {
    "a cast": lambda it: it.weight.detach().double(),
    "a slice": lambda it: it.weight[1:, 2].reshape(-1).double().contiguous(),
    "padding": padded,
    "parts": joined,
    "a product": lambda it: torch.cat([it.weight @ it.bias, torch.ones(2)]),
    "one of two results": lambda it: it.weight.max(1).values,
    "a shuffle": lambda it: it.weight[torch.arange(4).flip(0)],
    "a table of indices": lambda it: it.weight[torch.tensor([2, 0])],
}


@pytest.mark.parametrize("mode", [torch.no_grad, torch.inference_mode])
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_derived_tensor_follows_its_weights(recipe, mode):
    derived = Derived(layer := torch.nn.Linear(4, 4))
    with mode(), derived:
        cache = RECIPES[recipe](layer)
        second = cache + 1
    derived.settle()
    for _ in range(2):
        for it in layer.parameters():
            it.data.normal_()
        derived.renew()
        assert torch.equal(cache, RECIPES[recipe](layer)) and torch.equal(second, cache + 1)


def test_activations_and_workspaces_are_left_alone():
    derived, inputs = Derived(layer := torch.nn.Linear(4, 4)), torch.ones(2, 4)
    with torch.no_grad(), derived:
        others = [layer(inputs), torch.zeros(3), layer(torch.empty(2, 4)), layer.bias.clone().add_(inputs[0])]
        layer.weight.double()
    derived.settle()
    for it in others:
        it.fill_(7)
    derived.renew()
    assert all((it == 7).all() for it in others) and not derived._plans
