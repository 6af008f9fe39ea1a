"""Arguments are checked at the call. One that can't be sent as it is gets an error, and is never changed."""

import operator

MAX_CLIENT_BYTES, MAX_KEY_BYTES = 128, 512
# A seq is a time from 2020 to 2200.
MIN_SEQ, MAX_SEQ = 1_577_836_800_000_000, 7_258_118_400_000_000


def text(value: str) -> str:
    if type(value) is str and value.isascii():
        return value
    if not isinstance(value, str):
        raise TypeError(f"text must be a str, not {type(value).__name__}")
    # That fails for half of a surrogate pair. And it gives a plain str: a URL would have an Enum's name, where JSON has its value.
    return str.encode(value).decode()


def integer(value: int, least: int = -(2**63), most: int = 2**63 - 1) -> int:
    if isinstance(value, bool):
        raise TypeError("a number must be an int, not bool")
    if not least <= (value := operator.index(value)) <= most:
        raise ValueError(f"{value} is not between {least} and {most}")
    return value


def fits(name: str, most: int) -> bool:
    return 0 < len(text(name).encode()) <= most
