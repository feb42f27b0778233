"""The binary (postcard) encoding, driven by the type annotations in `wire`."""

import re
from collections.abc import Callable
from dataclasses import dataclass, fields, is_dataclass
from decimal import Decimal
from enum import StrEnum
from functools import cache
from io import BytesIO
from types import NoneType
from typing import Annotated, Any, NamedTuple, TypeAlias, get_args, get_origin, get_type_hints

from .amounts import from_units, to_units


@dataclass(frozen=True)
class Unsigned:
    """Annotates an integer below 2^`bit_count`."""

    bit_count: int

    def check_value(self, value: object) -> int:
        if type(value) is not int or value >> self.bit_count:
            raise ValueError(f"{value!r} is not an unsigned {self.bit_count}-bit integer")
        return value


@dataclass(frozen=True)
class FixedLength:
    """Annotates a byte string of exactly `length` bytes."""

    length: int

    def check_value(self, value: bytes) -> bytes:
        if len(value) != self.length:
            raise ValueError(f"expected {self.length} bytes, found {len(value)}")
        return value


class RulesNumber(str):
    """A rules version, such as "v5"."""

    __slots__ = ()


class OpenEnum(StrEnum):
    """An enum in which a later release's member with index 99 is `unrecognized_99`."""

    @classmethod
    def _missing_(cls, value: object) -> "OpenEnum | None":
        if not (match := re.fullmatch(r"unrecognized_([0-9]{1,10})", str(value))):
            return None
        if int(match[1]) < len(cls):
            return list(cls)[int(match[1])]
        member = str.__new__(cls, value)
        member._name_, member._value_ = match[0].upper(), match[0]
        return member


OperatorId: TypeAlias = Annotated[int, Unsigned(2)]
U8: TypeAlias = Annotated[int, Unsigned(8)]
U16: TypeAlias = Annotated[int, Unsigned(16)]
U32: TypeAlias = Annotated[int, Unsigned(32)]
U64: TypeAlias = Annotated[int, Unsigned(64)]
U128: TypeAlias = Annotated[int, Unsigned(128)]
Amount: TypeAlias = Decimal
Bytes: TypeAlias = bytes
Digest: TypeAlias = Annotated[bytes, FixedLength(32)]
PublicKey: TypeAlias = Annotated[bytes, FixedLength(32)]
SealingKey: TypeAlias = Annotated[bytes, FixedLength(192)]
Signature: TypeAlias = Annotated[bytes, FixedLength(64)]


def encode(value: object, wire_type: Any = None) -> bytes:
    """Encodes `value`. A variant needs its enum as `wire_type`, which supplies the index."""
    output = bytearray()
    resolved_type: Any = wire_type or type(value)
    _build_codec(resolved_type).write(output, value)
    return bytes(output)


def decode(data: bytes, wire_type: Any) -> Any:
    """Decodes all of `data` as `wire_type`. Raises `ValueError` if it is malformed."""
    source = BytesIO(data)
    try:
        value = _build_codec(wire_type).read(source)
    except IndexError:
        raise ValueError(f"truncated input or unknown variant at byte {source.tell()}") from None
    if source.tell() != len(data):
        raise ValueError(f"{len(data) - source.tell()} trailing bytes")
    return value


@cache
def get_field_types(struct: Any) -> dict[str, Any]:
    hints = get_type_hints(struct, include_extras=True)
    return {field.name: hints[field.name] for field in fields(struct)}


class _Codec(NamedTuple):
    write: Callable[[bytearray, Any], None]
    read: Callable[[BytesIO], Any]


def _write_varint(output: bytearray, value: int) -> None:
    while value > 0x7F:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)


def _read_varint(source: BytesIO, bit_count: int = 32) -> int:
    value = source.read(1)[0]
    if value < 0x80:
        return value
    value &= 0x7F
    for shift in range(7, bit_count, 7):
        byte = source.read(1)[0]
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            if byte and not value >> bit_count:
                return value
            break
    raise ValueError(f"invalid {bit_count}-bit varint before byte {source.tell()}")


def _write_bytes(output: bytearray, value: bytes) -> None:
    _write_varint(output, len(value))
    output += value


def _read_bytes(source: BytesIO) -> bytes:
    length = _read_varint(source)
    value = source.read(length)
    if len(value) != length:
        raise ValueError(f"truncated input: expected {length} bytes, found {len(value)}")
    return value


def _map_codec(
    inner: _Codec, to_inner: Callable[[Any], Any], from_inner: Callable[[Any], Any]
) -> _Codec:
    write, read = inner
    return _Codec(
        lambda output, value: write(output, to_inner(value)),
        lambda source: from_inner(read(source)),
    )


def _build_constrained_codec(constraint: Unsigned | FixedLength) -> _Codec:
    if isinstance(constraint, FixedLength):
        return _map_codec(_build_codec(bytes), constraint.check_value, constraint.check_value)
    check_value, bit_count = constraint.check_value, constraint.bit_count
    if bit_count <= 8:
        byte_codec = _Codec(bytearray.append, lambda source: source.read(1)[0])
        return _map_codec(byte_codec, check_value, check_value)
    return _Codec(
        lambda output, value: _write_varint(output, check_value(value)),
        lambda source: _read_varint(source, bit_count),
    )


def _build_struct_codec(struct: Any) -> _Codec:
    codecs = {name: _build_codec(hint) for name, hint in get_field_types(struct).items()}
    readers = [codec.read for codec in codecs.values()]

    def write(output: bytearray, value: Any) -> None:
        for name, codec in codecs.items():
            try:
                codec.write(output, getattr(value, name))
            except ValueError as error:
                raise ValueError(f"{name}: {error}") from None

    return _Codec(write, lambda source: struct(*[read(source) for read in readers]))


def _build_operator_codec(operator: Any) -> _Codec:
    """The optional sealing key extends the bytes of the TLS key."""
    check_tls_key, check_sealing_key = (
        get_args(key_type)[1].check_value for key_type in (PublicKey, SealingKey)
    )

    def join_keys(value: Any) -> tuple[str, bytes, bytes]:
        suffix = b"" if value.sealing_key is None else check_sealing_key(value.sealing_key)
        return value.name, value.signing_key, check_tls_key(value.tls_key) + suffix

    def split_keys(values: tuple[str, bytes, bytes]) -> Any:
        name, signing_key, keys = values
        sealing_key = check_sealing_key(keys[32:]) if keys[32:] else None
        return operator(name, signing_key, check_tls_key(keys[:32]), sealing_key)

    return _map_codec(_build_tuple_codec((str, PublicKey, bytes)), join_keys, split_keys)


def _build_list_codec(element_type: Any) -> _Codec:
    write_element, read_element = _build_codec(element_type)

    def write(output: bytearray, values: Any) -> None:
        _write_varint(output, len(values))
        for value in values:
            write_element(output, value)

    return _Codec(
        write, lambda source: tuple([read_element(source) for _ in range(_read_varint(source))])
    )


def _build_tuple_codec(element_types: tuple[Any, ...]) -> _Codec:
    codecs = [_build_codec(element_type) for element_type in element_types]

    def write(output: bytearray, values: Any) -> None:
        for codec, value in zip(codecs, values, strict=True):
            codec.write(output, value)

    return _Codec(write, lambda source: tuple([codec.read(source) for codec in codecs]))


def _build_option_codec(content_type: Any) -> _Codec:
    content, flag = _build_codec(content_type), _build_codec(bool)

    def write(output: bytearray, value: Any) -> None:
        output.append(value is not None)
        if value is not None:
            content.write(output, value)

    return _Codec(write, lambda source: content.read(source) if flag.read(source) else None)


def _build_union_codec(variants: tuple[Any, ...]) -> _Codec:
    @cache
    def get_codec(index: int) -> _Codec:
        """Builds a variant's codec at its first use, because a variant can contain its enum."""
        return _build_codec(variants[index])

    def write(output: bytearray, value: Any) -> None:
        index = variants.index(type(value))
        _write_varint(output, index)
        get_codec(index).write(output, value)

    return _Codec(write, lambda source: get_codec(_read_varint(source)).read(source))


def _build_open_union_codec(variants: tuple[Any, ...], first_prefixed_index: int) -> _Codec:
    unrecognized = variants[first_prefixed_index]
    known = tuple(variant for variant in variants if variant is not unrecognized)
    unprefixed = _build_union_codec(known)

    def write(output: bytearray, value: Any) -> None:
        if type(value) is unrecognized:
            # Without a length, its bytes could hide or invent other values of a receipt.
            if value.index < first_prefixed_index:
                raise ValueError(
                    f"an unrecognized variant has index {value.index}, "
                    f"expected at least {first_prefixed_index}"
                )
            output += encode(value)
        elif (index := known.index(type(value))) >= first_prefixed_index:
            output += encode(unrecognized(index, encode(value)))
        else:
            unprefixed.write(output, value)

    def read(source: BytesIO) -> Any:
        start = source.tell()
        if (index := _read_varint(source)) < first_prefixed_index:
            source.seek(start)
            return unprefixed.read(source)
        content = _read_bytes(source)
        try:
            return decode(content, known[index])
        except (IndexError, ValueError):
            return unrecognized(index, content)

    return _Codec(write, read)


def _build_enum_codec(enum: Any) -> _Codec:
    members: list[StrEnum] = list(enum)

    def get_index(member: StrEnum) -> int:
        if member in members:
            return members.index(member)
        return int(enum(member).removeprefix("unrecognized_"))

    def get_member(index: int) -> Any:
        is_known = index < len(members) or not issubclass(enum, OpenEnum)
        return members[index] if is_known else enum(f"unrecognized_{index}")

    return _map_codec(_build_constrained_codec(Unsigned(32)), get_index, get_member)


def _parse_rules_number(text: str) -> int:
    if not re.fullmatch(r"v[0-9]{1,10}", text):
        raise ValueError(f"{text!r} is not a rules version such as v5")
    return (int(text[1:]) - 1) % 2**32


@cache
def _build_codec(wire_type: Any) -> _Codec:
    origin, arguments = get_origin(wire_type), get_args(wire_type)
    if origin is Annotated:
        return _build_constrained_codec(arguments[1])
    if origin is tuple:
        is_list = arguments[-1] is Ellipsis
        return _build_list_codec(arguments[0]) if is_list else _build_tuple_codec(arguments)
    if NoneType in arguments:
        return _build_option_codec(arguments[0])
    if "unrecognized" in (tags := [variant.tag for variant in arguments]):
        return _build_open_union_codec(arguments, tags.index("unrecognized"))
    if arguments:
        return _build_union_codec(arguments)
    if wire_type is RulesNumber:
        return _map_codec(
            _build_constrained_codec(Unsigned(32)),
            _parse_rules_number,
            lambda index: RulesNumber(f"v{(index + 1) % 2**32}"),
        )
    if wire_type is bytes:
        return _Codec(_write_bytes, _read_bytes)
    if wire_type is str:
        return _map_codec(_build_codec(bytes), str.encode, bytes.decode)
    if wire_type is bool:
        return _map_codec(_build_constrained_codec(Unsigned(1)), int, bool)
    if wire_type is Decimal:
        return _map_codec(_build_constrained_codec(Unsigned(128)), to_units, from_units)
    if is_dataclass(wire_type):
        is_operator = any(field.name == "sealing_key" for field in fields(wire_type))
        return (_build_operator_codec if is_operator else _build_struct_codec)(wire_type)
    return _build_enum_codec(wire_type)
