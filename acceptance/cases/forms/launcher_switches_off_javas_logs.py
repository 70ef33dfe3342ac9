"""A log of the collector that JAVA_TOOL_OPTIONS or JDK_JAVA_OPTIONS asks for stays empty.

With --control, PEERLOG_JAVA_OPTS asks for it.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from _forms import CONTROL, run
from cluster import default_launcher


def case():
    wrong = []
    with tempfile.TemporaryDirectory() as folder:
        for name in ["PEERLOG_JAVA_OPTS"] if CONTROL else ["JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"]:
            log = Path(folder) / name
            environment = os.environ | {name: f"-Xlog:gc*:file={log}"}
            subprocess.run([default_launcher(), "--version"], env=environment, check=True, capture_output=True)
            if not log.read_text():
                wrong.append(f"the log that {name} asks for is empty")
    return wrong


run(case)
