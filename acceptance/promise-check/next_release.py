"""Builds a stand-in for the next release: this one, with a wire version and a disk format more.

In the new wire version every frame of every lane has a prefix, which this release can't read. So a node that uses it
with the wrong partner gets nothing through.
"""

import re
import shutil
from pathlib import Path

from machines import run

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ROOT / "server/src/main/java/org/peerlog"

SEND = """
    if (node != self && wireVersion(node) == handshaker.release().wire().newest()) {
      sendAsItIs(node, java.nio.ByteBuffer.allocate(8 + frame.length).putLong(-7).put(frame).array());
    } else {
      sendAsItIs(node, frame);
    }
  }

  private io.micrometer.core.instrument.Counter newFrames;

  private void sendAsItIs(int node, byte[] frame) {"""
DELIVER = """
    if (frame.length >= 8 && java.nio.ByteBuffer.wrap(frame).getLong() == -7) {
      frame = java.util.Arrays.copyOfRange(frame, 8, frame.length);
      newFrames.increment();
    }"""
COUNT = 'newFrames = metrics.registry().counter("peerlog.new.frames");'

EDITS = {
    "datalog/release/Release.java": [
        (r'(CURRENT = new Release\("[^"]+)', r"\1+next"),
        (
            r'(", new VersionRange)\(\d+, (\d+)\)',
            lambda wire: f"{wire[1]}({wire[2]}, {int(wire[2]) + 1})",
        ),
        # The scenario's nodes have confirmed no format, so they still write this release's oldest.
        (r"(DISK_FORMATS = new VersionRange\(\d+), (\d+)", lambda disk: f"{disk[1]}, {int(disk[2]) + 1}"),
    ],
    "peer/mesh/LaneLinks.java": [
        (r"public void send\(int node, byte\[\] frame\) \{", r"\g<0>" + SEND),
        (r"void deliver\(int node, byte\[\] frame\) \{", r"\g<0>" + DELIVER),
        (r"this\.lane = lane;", r"\g<0>" + COUNT),
    ],
}


def build(launcher, folder):
    """Returns the new build's launcher."""
    home = Path(launcher).resolve().parent
    jars = home / "server/target" if (home / "pom.xml").exists() else home
    folder.mkdir()
    shutil.copy(launcher, folder / "peerlog")
    shutil.copy(jars / "peerlog.jar", folder)
    for shared in ("lib", "runtime"):
        (folder / shared).symlink_to(jars / shared)
    for name, edits in EDITS.items():
        text = (SOURCES / name).read_text()
        for pattern, replacement in edits:
            text, count = re.subn(pattern, replacement, text)
            assert count, f"{name} has nothing like {pattern}; change EDITS to match"
        (folder / Path(name).name).write_text(text)
    tools = Path(run(ROOT / "tools/java-home").stdout.strip()) / "bin"
    run(tools / "javac", "-proc:none", "-cp", folder / "peerlog.jar", "-d", folder / "classes", *folder.glob("*.java"))
    run(tools / "jar", "uf", folder / "peerlog.jar", "-C", folder / "classes", ".")
    if any(jars.glob("peerlog-*.aot")):  # A release is trained, so its stand-in is too.
        run(folder / "peerlog", "train")
    return folder / "peerlog"
