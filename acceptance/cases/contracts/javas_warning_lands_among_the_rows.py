"""Java has a warning to give as a command starts. In the control it has none.

Here the young generation is set larger than the heap. Two containers that share /tmp get one with no option at all.
Such a heap has no room for a trained cache, so none is used.
"""

import os
import subprocess

from _design import main
from cluster import default_launcher


def output(options):
    return subprocess.run(
        [default_launcher(), "rules", "standard"],
        capture_output=True,
        text=True,
        check=True,
        env=os.environ | {"PEERLOG_JAVA_OPTS": options},
    )


def case(trigger):
    plain, other = output(""), output("-Xshare:off -Xmx256m" + " -Xmn512m" * trigger)
    print(other.stdout.splitlines()[0])
    return other.stdout != plain.stdout


if __name__ == "__main__":
    main(case)
