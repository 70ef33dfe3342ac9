"""Not a case: keeps the frames that an attack sends, and has the server's own codecs decode them (FrameCheck.java).

A node drops a frame that it can't parse. Without this check, an attack in an outdated format would pass.
"""

import os
import struct
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
SOURCES = ROOT / "acceptance/src/test/java"
CHECKER = "org.peerlog.acceptance.abuse.FrameCheck"
MOST_BYTES = 32 << 20  # For each kind of message. A flood only repeats itself beyond that.

_records: list[bytes] = []
_kept_bytes: Counter[tuple[str, str, str]] = Counter()


def keep(lane: str, kind: str, code: int, message: str, frame: bytes) -> None:
    """`kind` and `code` are the transport's. `message` is the Java class that a query frame is meant to be."""
    if _kept_bytes[lane, kind, message] < MOST_BYTES:
        _kept_bytes[lane, kind, message] += len(frame)
        head = _text(lane) + _text(kind) + struct.pack(">I", code) + _text(message)
        _records.append(head + struct.pack(">I", len(frame)) + frame)


def problems() -> list[str]:
    """What is wrong with the frames that were kept since the last call."""
    records = _records[:]
    del _records[: len(records)]
    _kept_bytes.clear()
    if not records:
        return []
    home = Path(os.environ.get("PEERLOG", "./peerlog")).resolve().parent
    jar = home / ("server/target/peerlog.jar" if (home / "pom.xml").exists() else "peerlog.jar")
    tools = Path(subprocess.check_output([ROOT / "tools/java-home"], text=True).strip()) / "bin"
    quickly = "-XX:TieredStopAtLevel=1"
    with tempfile.TemporaryDirectory(prefix="peerlog-frames-") as classes:
        # Compiled now, so that it is always the jar under test that decodes.
        source = SOURCES / f"{CHECKER.replace('.', '/')}.java"
        javac = [tools / "javac", f"-J{quickly}", "-proc:none", "-cp", jar, "-sourcepath", SOURCES, "-d", classes]
        subprocess.run([*javac, source], check=True)
        java = [tools / "java", quickly, "-cp", f"{classes}:{jar}", CHECKER]
        output = subprocess.check_output(java, input=struct.pack(">I", len(records)) + b"".join(records))
    return output.decode().splitlines()


def _text(text: str) -> bytes:
    return struct.pack(">H", len(text)) + text.encode()
