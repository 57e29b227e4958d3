"""Quantising a sharded model where it lies, so that the store compares and sends the bits that are served."""

from .quantiser import Quantiser
from .scheme import Quantize, Scheme, scheme_of
from .weights import Totals, agree_on_totals, weights_of

__all__ = ["Quantiser", "Quantize", "Scheme", "Totals", "agree_on_totals", "scheme_of", "weights_of"]
