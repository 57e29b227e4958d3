"""Quantising a sharded model where it lies, so that the store compares and sends the bits that are served."""

from .loadable import for_family
from .quantiser import Quantiser
from .scheme import Quantize, Scheme, scheme_of
from .weights import Totals, agree_on_totals

__all__ = ["Quantiser", "Quantize", "Scheme", "Totals", "agree_on_totals", "for_family", "scheme_of"]
