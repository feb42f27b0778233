"""Exact decimal arithmetic that does not depend on the caller's `decimal` context."""

from decimal import Decimal, InvalidOperation
from typing import TypeAlias

DecimalLike: TypeAlias = Decimal | int | str

_DECIMAL_COUNT = 18
_SCALE: int = 10**_DECIMAL_COUNT
_MAX_EXPONENT = 20


def to_units(value: DecimalLike, name: str = "amount") -> int:
    """Converts `value` to units of 10^-18 without rounding. `name` labels it in errors."""
    if isinstance(value, bool) or not isinstance(value, Decimal | int | str):
        raise TypeError(f"{name} must be a Decimal, int or str, not {type(value).__name__}")
    try:
        number = Decimal(value)
    except InvalidOperation:
        raise ValueError(f"{name} {value!r} is not a decimal number") from None
    if number.is_zero():
        return 0
    if not number.is_finite() or number < 0 or number.adjusted() > _MAX_EXPONENT:
        raise ValueError(f"{name} {value} is negative, too large or not finite")
    # The exponent is checked first because the ratio of 1e-999999999 takes minutes to compute.
    if number.adjusted() >= -_DECIMAL_COUNT:
        numerator, denominator = number.as_integer_ratio()
        units, remainder = divmod(numerator * _SCALE, denominator)
        if not remainder:
            return units
    raise ValueError(f"{name} {value} has more than {_DECIMAL_COUNT} decimal digits")


def from_units(units: int) -> Decimal:
    """Converts a count of 10^-18 to a decimal without trailing fractional zeros."""
    whole, fraction = divmod(units, _SCALE)
    return Decimal(f"{whole}.{fraction:018}".rstrip("0"))
