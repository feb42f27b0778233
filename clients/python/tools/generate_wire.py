"""Generates src/qcx/wire.py from qcx-protocol/schema.txt. Needs no other package."""

import argparse
import difflib
import re
import sys
from pathlib import Path

SCHEMA_FILE = Path(__file__).resolve().parents[3] / "crates/qcx-protocol/schema.txt"
WIRE_MODULE = Path(__file__).resolve().parents[1] / "src/qcx/wire.py"
MAX_LINE_LENGTH = 100
PREAMBLE = '''"""The protocol's types. Generated from schema.txt by tools/generate_wire.py.

An enum with content is a union of one class per variant, in the order of the variant indexes.
In an open enum, the classes after the one with the tag "unrecognized" have a length prefix.
"""

from __future__ import annotations

from dataclasses import dataclass
from enum import StrEnum
from typing import ClassVar, TypeAlias

from .codec import (
    U8,
    U16,
    U32,
    U64,
    U128,
    Amount,
    Bytes,
    Digest,
    OpenEnum,
    OperatorId,
    PublicKey,
    RulesNumber,
    SealingKey,
    Signature,
)
'''
VARIANT_PATTERN = r"\| (\w+)\s*([^|]*?)\s*(?=\||$)"
OPEN_MARKER = "| ..."
UNRECOGNIZED_VARIANT = "| unrecognized { index: u32, content: bytes }"
DECORATOR = "@dataclass(frozen=True, slots=True)"


def translate_type(name: str) -> str:
    if name.endswith("?"):
        return f"{translate_type(name[:-1])} | None"
    if name.endswith("+"):
        return f"{name[:-1]} | None = None"
    if name.startswith("["):
        element, _, count = name[1:-1].partition(";")
        element = translate_type(element)
        return f"tuple[{', '.join([element] * int(count) if count else [element, '...'])}]"
    if name.startswith("("):
        return f"tuple[{', '.join(map(translate_type, name[1:-1].split(';')))}]"
    if re.fullmatch(r"u\d+|bytes", name):
        return name.capitalize()
    return "str" if name == "string" else name


def format_class(name: str, fields: str, tag: str | None = None) -> str:
    lines = [DECORATOR, f"class {name}:"]
    if tag:
        lines.append(f'    tag: ClassVar[str] = "{tag}"')
    for field, field_type in re.findall(r"(\w+): ([^\s,]+)", fields):
        lines.append(f"    {field}: {translate_type(field_type)}")
    return "\n".join(lines)


def format_union(name: str, members: list[str]) -> str:
    """Breaks lines as `ruff format` does."""
    prefix, union = f"{name}: TypeAlias = ", " | ".join(members)
    if len(prefix + union) <= MAX_LINE_LENGTH:
        return prefix + union
    if len(f"    {union}") > MAX_LINE_LENGTH:
        union = "\n    | ".join(members)
    return f"{prefix}(\n    {union}\n)"


def format_enum(name: str, body: str) -> list[str]:
    variants = re.findall(VARIANT_PATTERN, body)
    if not any(content for _, content in variants):
        members = [f'    {tag.upper()} = "{tag}"' for tag, _ in variants]
        base = "OpenEnum" if OPEN_MARKER in body else "StrEnum"
        return ["\n".join([f"class {name}({base}):", *members])]
    variants = re.findall(VARIANT_PATTERN, body.replace(OPEN_MARKER, UNRECOGNIZED_VARIANT))
    classes = {}
    for tag, content in variants:
        class_name = name + "".join(word[0].upper() + word[1:] for word in tag.split("_"))
        fields = f"value: {content[1:-1]}" if content.startswith("(") else content
        classes[class_name] = format_class(class_name, fields, tag)
    return [*classes.values(), format_union(name, list(classes))]


def generate_module() -> str:
    schema = SCHEMA_FILE.read_text(encoding="utf-8")
    aliases, definitions = [], []
    for item in re.split(r"\n+(?=type |struct |enum )", schema.strip()):
        kind, name, body = item.split(maxsplit=2)
        if kind == "struct":
            definitions.append(format_class(name, body))
        elif kind == "enum":
            definitions.extend(format_enum(name, body))
        elif name != "OperatorId":  # The codec defines it with its range of 0 to 3.
            aliases.append(f"{name}: TypeAlias = {translate_type(body.removeprefix('= '))}")
    return "\n\n\n".join(["\n".join([PREAMBLE, *aliases]), *definitions]) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail if wire.py is outdated")
    is_check, expected = parser.parse_args().check, generate_module()
    if not is_check:
        WIRE_MODULE.write_text(expected, encoding="utf-8")
    elif (actual := WIRE_MODULE.read_text(encoding="utf-8")) != expected:
        lines = (actual.splitlines(keepends=True), expected.splitlines(keepends=True))
        sys.stderr.writelines(difflib.unified_diff(*lines, "wire.py", "schema.txt"))
        sys.exit("wire.py is outdated; run: python3 clients/python/tools/generate_wire.py")


if __name__ == "__main__":
    main()
