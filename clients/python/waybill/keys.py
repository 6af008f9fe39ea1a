"""The hash that finds a key's shard: XXH64, with the seed 0. Python has none."""

import functools
import struct

_P1, _P2, _P3, _P4, _P5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
_MASK = 2**64 - 1


@functools.lru_cache(4096)
def hash_of(key: str) -> int:
    data = key.encode(errors="surrogatepass")  # An outbox of 1.0.0 may hold half of a pair.
    stripes, words = len(data) & ~31, len(data) & ~7
    h = _P5
    if stripes:
        lanes = [_P1 + _P2, _P2, 0, -_P1]
        for stripe in struct.iter_unpack("<4Q", data[:stripes]):
            lanes = list(map(_round, lanes, stripe))
        h = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            h = (h ^ _round(0, lane)) * _P1 + _P4
    h += len(data)
    for (word,) in struct.iter_unpack("<Q", data[stripes:words]):
        h = _rotate(h ^ _round(0, word), 27) * _P1 + _P4
    rest = data[words:]
    if len(rest) >= 4:
        h, rest = _rotate(h ^ int.from_bytes(rest[:4], "little") * _P1, 23) * _P2 + _P3, rest[4:]
    for byte in rest:
        h = _rotate(h ^ byte * _P5, 11) * _P1
    h &= _MASK
    h = (h ^ h >> 33) * _P2 & _MASK
    h = (h ^ h >> 29) * _P3 & _MASK
    return h ^ h >> 32


def seal_of(key: str) -> int:
    """What an id keeps of its key, so that it can be refused with another."""
    return hash_of(key) & 0xFFFFFFFF | 1


def _round(total: int, word: int) -> int:
    return _rotate(total + word * _P2, 31) * _P1 & _MASK


def _rotate(value: int, bits: int) -> int:
    value &= _MASK
    return (value << bits | value >> 64 - bits) & _MASK
