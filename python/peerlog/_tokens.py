"""Which node may see a whole token. A replica's host sees what is sent to it, and is not trusted to write."""

import base64
import hashlib
import re
from urllib.parse import urlsplit

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

MARKS = re.compile(r"_(?P<owner>[0-9a-f]{32})_(?P<millis>\d{1,18})_[0-9a-f]{16}$")
PLACEMENT = re.compile(
    r"(?P<body>peerlog-placement \d\npeer (?P<peer>\S+)\nowner (?P<owner>\S+)\nsigned-at (?P<millis>\d{1,18})\n"
    r"primary (?P<url>\S+) \S+\n(?:.+\n)+)signature (?P<signature>\S+)\n"
)


def sha256(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()


def read_only(token: str) -> str:
    """Any other kind of bearer token is returned as it is."""
    if not token.startswith("plg_"):
        return token
    return "plr_" + base64.urlsafe_b64encode(sha256(token)).decode().rstrip("=")


def was_made_at(token: str, url: str) -> bool:
    return token.endswith("_" + sha256(urlsplit(url).netloc.lower())[:8].hex())


def signed_primary(placement: str, peer: str, token: str) -> str | None:
    """The primary's address, if the owner that the token names has signed for it since the token was made."""
    parts, marks = PLACEMENT.fullmatch(placement), MARKS.search(token)
    if not parts or not marks or parts["peer"] != peer:
        return None
    if sha256(parts["owner"])[:16].hex() != marks["owner"] or int(parts["millis"]) < int(marks["millis"]):
        return None
    try:
        key = serialization.load_der_public_key(base64.b64decode(parts["owner"]))
        if not isinstance(key, ec.EllipticCurvePublicKey):
            return None
        key.verify(base64.b64decode(parts["signature"]), parts["body"].encode(), ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, UnsupportedAlgorithm, ValueError):
        return None
    return parts["url"]
