"""The text form of the types in `wire`, as the values that `json` and `tomllib` work with."""

from dataclasses import is_dataclass
from decimal import Decimal
from enum import StrEnum
from types import NoneType
from typing import Annotated, Any, get_args, get_origin

from .amounts import from_units, to_units
from .codec import RulesNumber, get_field_types
from .wire import Operator, Receipt


def to_text(value: Any, wire_type: Any = None) -> Any:
    """Converts a wire value to its text form."""
    if isinstance(value, bytes):
        return list(value) if wire_type is bytes else value.hex()
    if isinstance(value, tuple):
        element_type = bytes if get_args(wire_type) == (bytes, ...) else None
        return [to_text(element, element_type) for element in value]
    if isinstance(value, Decimal):
        return f"{value:f}"
    if isinstance(value, StrEnum):
        return value.value
    if not is_dataclass(value):
        return value
    struct: Any = type(value)
    content = {
        name: to_text(getattr(value, name), field_type)
        for name, field_type in get_field_types(struct).items()
    }
    if isinstance(value, Receipt) and value.update.time is None:
        del content["update"]["time"]
    if isinstance(value, Operator) and value.sealing_key is None:
        del content["sealing_key"]
    if "tag" in content or not hasattr(struct, "tag"):
        return content
    return {struct.tag: content.get("value", content)} if content else struct.tag


def from_text(value: Any, wire_type: Any) -> Any:
    """Parses the text form of `wire_type`. Raises `ValueError` with the path of a bad field."""
    origin, arguments = get_origin(wire_type), get_args(wire_type)
    if origin is Annotated:
        if arguments[0] is bytes:
            value = bytes.fromhex(_check_type(value, str))
        return arguments[1].check_value(value)
    if origin is tuple:
        count = len(_check_type(value, list))
        element_types = arguments[:1] * count if arguments[-1] is Ellipsis else arguments
        if count != len(element_types):
            raise ValueError(f"expected {len(element_types)} elements, found {count}")
        return tuple(map(from_text, value, element_types))
    if NoneType in arguments:
        return None if value is None else from_text(value, arguments[0])
    if arguments:
        return _parse_variant(value, arguments)
    if wire_type is bytes:
        return bytes(_check_type(byte, int) for byte in _check_type(value, list))
    if wire_type is Decimal:
        return from_units(to_units(_check_type(value, str)))
    if wire_type is RulesNumber:
        return RulesNumber(_check_type(value, str))
    if issubclass(wire_type, StrEnum):
        return wire_type(value)
    if is_dataclass(wire_type):
        return _parse_struct(value, wire_type)
    return _check_type(value, wire_type)


def _check_type(value: Any, expected: type) -> Any:
    if type(value) is not expected:
        raise ValueError(f"expected {expected.__name__}, found {type(value).__name__}")
    return value


def _parse_struct(value: Any, struct: Any) -> Any:
    field_types = get_field_types(struct)
    if unknown_names := _check_type(value, dict).keys() - field_types.keys():
        raise ValueError(f"unknown field {min(unknown_names)!r}")
    contents = []
    for name, field_type in field_types.items():
        if name not in value and NoneType not in get_args(field_type):
            raise ValueError(f"missing field {name!r}")
        try:
            contents.append(from_text(value.get(name), field_type))
        except ValueError as error:
            raise ValueError(f"{name}: {error}") from None
    return struct(*contents)


def _parse_variant(value: Any, variants: tuple[Any, ...]) -> Any:
    for variant in variants:
        field_types = get_field_types(variant)
        if not field_types and value == variant.tag:
            return variant()
        if field_types and isinstance(value, dict) and value.keys() == {variant.tag}:
            content = value[variant.tag]
            return _parse_struct({"value": content} if "value" in field_types else content, variant)
    raise ValueError(f"expected one of {', '.join(variant.tag for variant in variants)}")
