"""Corrects miniwdl's values and coercions. The import of this module changes its classes."""

from __future__ import annotations

import math
import re
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any

from WDL import Expr, Type, Value

_keeps_float_precision = False


def select_float_format(wdl_version: str) -> None:
    """Sets how this process turns a Float into a String. WDL 1.1 prescribes six decimals, and WDL 1.0 no format."""
    global _keeps_float_precision
    _keeps_float_precision = wdl_version == "1.0"


def use_float_format(wdl_version: str) -> AbstractContextManager[None]:
    """Selects the format of `wdl_version` for the duration of a block, unless `wdl_version` is empty."""
    return _override_float_format(wdl_version) if wdl_version else nullcontext()


@contextmanager
def _override_float_format(wdl_version: str) -> Iterator[None]:
    previous_version = "1.0" if _keeps_float_precision else "1.1"
    select_float_format(wdl_version)
    try:
        yield
    finally:
        select_float_format(previous_version)


def _format_float(value: Value.Float) -> str:
    """Writes no exponent, because workflows append a unit to the text or cut it at the decimal point."""
    text = f"{value.value:.6f}"
    if not _keeps_float_precision or float(text) == value.value:
        return text
    import decimal  # Few tasks pay for this import.

    return f"{decimal.Decimal(repr(value.value)):f}"


class _OutOfRangeNumber(Value.Base):
    """A number from read_json() that fails only where it is used, because a struct may lack its member."""

    def __init__(self, number: float, message: str) -> None:
        super().__init__(Type.Int() if isinstance(number, int) else Type.Float(), number)
        self._message = message

    def coerce(self, desired_type: Type.Base | None = None) -> Value.Base:
        if isinstance(desired_type, Type.Float):
            return parse_float(str(self.value))
        raise ValueError(self._message)

    @property
    def json(self) -> Any:
        raise ValueError(self._message)


def _convert_json_value(data: Any) -> Value.Base:
    try:
        return _convert_json_value_in_miniwdl(data)
    except ValueError as error:
        if isinstance(data, int | float):
            return _OutOfRangeNumber(data, str(error))
        raise


def parse_integer(text: str) -> Value.Int:
    text = text.strip()
    if re.fullmatch(r"[-+]?0[0-9]+", text):
        raise ValueError(f"text={text!r} has a leading zero, so it may be octal or decimal")
    if (
        not re.fullmatch(r"(?i)[-+]?([0-9]+|0x[0-9a-f]+|0o[0-7]+|0b[01]+)", text)
        or not -(2**63) <= int(text, 0) < 2**63
    ):
        raise ValueError(f"text={text[:100]!r} is not an Int")
    return Value.Int(int(text, 0))


def parse_float(text: str) -> Value.Float:
    text = text.strip()
    if re.fullmatch(r"(?i)[-+]?(0[0-9]+|0[xob]\w+)", text):
        return Value.Float(float(parse_integer(text).value))
    if not re.fullmatch(r"(?i)[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[-+]?[0-9]+)?", text) or math.isinf(float(text)):
        raise ValueError(f"text={text[:100]!r} is not a Float")
    return Value.Float(float(text))


def _coerce_null(value: Value.Null, desired_type: Type.Base | None = None) -> Value.Base:
    """miniwdl turns None into an empty String, which WDL 1.0's lenient type check would let reach a command."""
    if desired_type and not desired_type.optional and not isinstance(desired_type, Type.Any):
        raise ValueError(f"None is not of type {desired_type}")
    return value


def _coerce_string(value: Value.String, desired_type: Type.Base | None = None) -> Value.Base:
    """miniwdl follows Python's syntax of numbers."""
    if isinstance(desired_type, Type.Int | Type.Float):
        return parse_integer(value.value) if isinstance(desired_type, Type.Int) else parse_float(value.value)
    return _coerce_string_in_miniwdl(value, desired_type)


def _set_expression(value: Value.Base, expression: Expr.Base) -> None:
    """miniwdl also marks each item, so every use of an array in a scatter would take time linear in its length."""
    value._expr = expression


def _coerce_value(value: Value.Base, desired_type: Type.Base | None = None) -> Value.Base:
    """miniwdl turns a compound value, as from read_json(), into a String."""
    if isinstance(desired_type, Type.String) and any(value.type.parameters):
        raise ValueError(f"a value of type {value.type} is not a String")
    return _coerce_value_in_miniwdl(value, desired_type)


def _check_array_type(array_type: Type.Array, rhs: Type.Base, check_quant: bool = True) -> None:
    """miniwdl's type check accepts an array as a String."""
    if isinstance(rhs, Type.String):
        raise TypeError
    _check_array_type_in_miniwdl(array_type, rhs, check_quant)


def _initialize_integer(integer: Value.Int, value: int, expr: Expr.Base | None = None) -> None:
    if not -(2**63) <= value < 2**63:
        raise ValueError(f"value={value} exceeds the 64 bits of an Int")
    Value.Base.__init__(integer, Type.Int(), value, expr)


def _initialize_float(number: Value.Float, value: float, expr: Expr.Base | None = None) -> None:
    if not math.isfinite(value):
        raise ValueError(f"value={value} is not a finite Float")
    Value.Base.__init__(number, Type.Float(), value, expr)


_check_array_type_in_miniwdl = Type.Array.check
_coerce_string_in_miniwdl = Value.String.coerce
_coerce_value_in_miniwdl = Value.Base.coerce
_convert_json_value_in_miniwdl = Value._infer_from_json
Value._infer_from_json = _convert_json_value  # type: ignore[assignment]
Type.Array.check = _check_array_type  # type: ignore[assignment]
Value.Base.coerce = _coerce_value  # type: ignore[assignment]
Value.Base.expr = property(vars(Value.Base)["expr"].fget, _set_expression)  # type: ignore[assignment]
Value.Float.__init__ = _initialize_float  # type: ignore[assignment]
Value.Float.__str__ = _format_float  # type: ignore[assignment]
Value.Int.__init__ = _initialize_integer  # type: ignore[assignment]
Value.Null.coerce = _coerce_null  # type: ignore[assignment]
Value.String.coerce = _coerce_string  # type: ignore[assignment]
