"""Dtypes by their names in reshard, NumPy and torch."""

from typing import TYPE_CHECKING, Any

from ._errors import InvalidArgument

if TYPE_CHECKING:
    import numpy as np

# NumPy, ml_dtypes and torch agree on the names to the right, but only torch has the packed one.
FRAMEWORK_NAMES = {
    "f64": "float64",
    "f32": "float32",
    "f16": "float16",
    "bf16": "bfloat16",
    "f8_e4m3": "float8_e4m3fn",
    "f8_e5m2": "float8_e5m2",
    "f8_e4m3fnuz": "float8_e4m3fnuz",
    "f8_e5m2fnuz": "float8_e5m2fnuz",
    "f8_e8m0": "float8_e8m0fnu",
    "f4_x2": "float4_e2m1fn_x2",
    "c64": "complex64",
    "i64": "int64",
    "i32": "int32",
    "i16": "int16",
    "i8": "int8",
    "u64": "uint64",
    "u32": "uint32",
    "u16": "uint16",
    "u8": "uint8",
    "bool": "bool",
}
_NEED_ML_DTYPES = {"bf16", "f8_e4m3", "f8_e5m2", "f8_e4m3fnuz", "f8_e5m2fnuz", "f8_e8m0"}
# ml_dtypes spends a byte on each 4-bit float. In NumPy a pair is therefore a record with one field.
_PAIR_RECORD = [(FRAMEWORK_NAMES["f4_x2"], "u1")]

_NAMES = {spelling: ours for ours, theirs in FRAMEWORK_NAMES.items() for spelling in (ours, theirs)}
_NAMES[str(_PAIR_RECORD)] = "f4_x2"
# Printing a NumPy dtype takes microseconds, which adds up over many tensors.
_seen: dict[object, str] = {}


def name_of(dtype: object) -> str:
    """Return reshard's name for a NumPy dtype or scalar type, a torch dtype, or a dtype's name."""
    try:
        return _seen[dtype]
    except (KeyError, TypeError):
        pass
    # NumPy prints a foreign byte order as ">f4", which matches nothing.
    spelling = dtype.__name__ if isinstance(dtype, type) else str(dtype).removeprefix("torch.")
    if spelling not in _NAMES:
        raise InvalidArgument(f"dtype {spelling!r} isn't supported: use one of {', '.join(FRAMEWORK_NAMES)}")
    return _seen.setdefault(dtype, _NAMES[spelling])


def numpy_dtype(name: str) -> "np.dtype[Any]":
    import numpy as np

    if name == "f4_x2":
        return np.dtype(_PAIR_RECORD)
    if name in _NEED_ML_DTYPES:
        try:
            import ml_dtypes  # noqa: F401  Importing it teaches NumPy the names.
        except ImportError:
            raise InvalidArgument(
                f"NumPy needs ml_dtypes for {name}: install it, or read into a torch tensor"
            ) from None
    return np.dtype(FRAMEWORK_NAMES[name])
