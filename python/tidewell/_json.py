"""JSON whose numbers are exact in both directions."""

import json
import re
import secrets
from decimal import Decimal, InvalidOperation
from typing import Any

NUMBER = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?")
# A float holds any 15 digits, unless their exponent is very large or very small.
SHORT_NUMBER = 15
# Far more than a node takes.
DEEPEST = 200


class ExactNumber(float):
    """One that a `float` would round, or with more digits than `int` reads.

    It is written back as its `text`, and in arithmetic it is the nearest `float`.
    """

    __slots__ = ("text",)
    text: str

    def __new__(cls, text: str) -> "ExactNumber":
        if not NUMBER.fullmatch(text):
            raise ValueError(f"{text!r} is not a number in JSON")
        number = super().__new__(cls, text)
        number.text = text
        return number

    def __reduce__(self) -> tuple[Any, ...]:
        return ExactNumber, (self.text,)

    def __repr__(self) -> str:
        return self.text


def _integer(text: str) -> int | ExactNumber:
    try:
        return int(text)
    except ValueError:
        return ExactNumber(text)


def _fraction(text: str) -> float:
    number = float(text)
    if (len(text) <= SHORT_NUMBER and "e" not in text.lower()) or repr(number) == text:
        return number
    try:
        return number if Decimal(repr(number)) == Decimal(text) else ExactNumber(text)
    except InvalidOperation:
        return ExactNumber(text)


_DECODER = json.JSONDecoder(parse_int=_integer, parse_float=_fraction)


def decode(text: bytes | bytearray) -> Any:
    return _DECODER.decode(text.decode())


def encode(value: object) -> bytes:
    # An `ExactNumber` passes through the built-in writer as a string that starts with a random mark.
    mark = ""

    def marked(value: object, depth: int) -> object:
        nonlocal mark
        if depth > DEEPEST:
            raise ValueError("a value that holds itself, or is nested so deeply, is not taken as JSON")
        if isinstance(value, dict):
            return {key: marked(it, depth + 1) for key, it in value.items()}
        if isinstance(value, list | tuple):
            return [marked(it, depth + 1) for it in value]
        if isinstance(value, ExactNumber):
            mark = mark or secrets.token_hex()
            return mark + value.text
        return value

    text = json.dumps(marked(value, 0), allow_nan=False, ensure_ascii=False, separators=(",", ":"))
    # Half of a surrogate pair becomes the escape that JSON has for it.
    return (re.sub(f'"{mark}([^"]*)"', r"\1", text) if mark else text).encode(errors="backslashreplace")
