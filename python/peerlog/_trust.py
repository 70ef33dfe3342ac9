"""Which nodes a consortium's ca.pem lets a client talk to."""

import hashlib
import re
import ssl
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from ._upload import File

# A key's fingerprint, its host or a star, and the time before which its certificates began.
REVOKED_KEY = re.compile(r"(?m)^revoked-key ([0-9a-f]{64}) (\S+) (\d{1,18})$")


def trusting(ca: File | None) -> ssl.SSLContext:
    if not ca:
        return ssl.create_default_context()
    text = Path(ca).read_text("latin-1")
    revoked_keys = REVOKED_KEY.findall(text)

    class CheckedSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            certificate = x509.load_der_x509_certificate(self.getpeercert(binary_form=True) or b"")
            if any(is_revoked(certificate, *line) for line in revoked_keys):
                raise ssl.SSLCertVerificationError("the node's certificate has been revoked")

    context = ssl.create_default_context(cafile=ca)
    context.sslsocket_class = CheckedSocket
    if "BEGIN X509 CRL" in text:
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    return context


def is_revoked(certificate: x509.Certificate, fingerprint: str, host: str, before_seconds: str) -> bool:
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    hosts = [
        str(name.value)
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
    ]
    return (
        hashlib.sha256(key).hexdigest() == fingerprint
        and certificate.not_valid_before_utc.timestamp() < int(before_seconds)
        and host in ["*", *hosts]
    )
