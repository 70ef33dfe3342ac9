"""A frame whose terms are full of keys that collide in an open-addressed table (B57)."""

from member import PINS, blob, varint

MOST = 1 << 17


def colliding_ints(bits=19):
    """For HashCommon.mix(int). Only 16 bits can be fixed for so many keys, which is a few runs of slots."""
    inverse, keys, mixed = pow(0x9E3779B9, -1, 1 << 32), [], 0
    for low in range(1 << bits):
        for high in range(1 << 32 - bits):
            mixed = high << bits | low
            key = (mixed ^ mixed >> 16) * inverse & 0xFFFFFFFF
            if 0 < key < 1 << 31:
                keys.append(key)
                if len(keys) == MOST:
                    return keys


def colliding_longs():
    """For HashCommon.mix(long)."""
    inverse, keys = pow(0x9E3779B97F4A7C15, -1, 1 << 64), []
    for n in range(1, MOST + 1):
        mixed = n << 32
        mixed ^= mixed >> 32
        mixed ^= mixed >> 16
        mixed ^= mixed >> 32
        keys.append(mixed * inverse)
    return keys


def collisions(mal, query):
    route = bytes(3) + varint(MOST) + b"".join(map(varint, colliding_longs()))
    attempt = mal.attempt(query=query, route=route, pins=varint(MOST) + b"".join(varint(key) + b"\0" for key in colliding_ints()))
    return attempt.frame(PINS, blob(attempt.terms) + varint(1000) + b"\0")
