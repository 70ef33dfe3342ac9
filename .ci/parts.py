"""Builds once, and runs the parts of CI side by side. Start it through .ci/run, which installs what they need.

Each part has a network namespace, a log, and cores that no other part uses, out of those that this process is allowed.
Parts start in the order of the list, each as soon as its cores are free. Where namespaces are not allowed, they run one
at a time.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

STARTED = time.time()
LOGS = Path("target/ci")
CONFORMANCE = Path("../shared/conformance/run.py")
PRIVATE_NETWORK = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
PART_MINUTES = 45  # A part that hangs must not keep the others' logs from being printed.
OPEN_CASES_MINUTES = 38  # A small machine has no time for every open bug's case, and says which it left out.
CASE_SHARDS = 16
LOSS = "promises/lost_packets_taken_for_load"  # On four cores its light load is a real overload.

# The parts have no network, so the build runs one test of each kind, which makes Maven fetch what runs tests.
BUILD = [
    ["mvn", "-B", "-ntp", "verify", "-Pfull,release",
     "-Dtest=ExpectedFailureTest", "-Dsurefire.failIfNoSpecifiedTests=false",
     "-Dit.test=LauncherIT#aCopiedTree*", "-Dfailsafe.failIfNoSpecifiedTests=false"],
    ["tools/acceptance-java", "-version"],  # Gathers what tools/faults needs, for B120's case.
]

# Maven finds the other modules' classes only if it has passed through `compile`. The parts share one tree, so every
# step of that which writes is skipped.
MAVEN = ["mvn", "-B", "-o", "-Pfull", "-Dmaven.main.skip", "-Dmaven.resources.skip", "-Dexec.skip", "compile"]

# Through the unpacked archive, the checks also show that it holds all that a node needs.
UNPACKED = """set -e
unpacked=$(mktemp -d)
trap 'rm -rf "$unpacked"' EXIT
tar xzf server/target/peerlog-*.tar.gz -C "$unpacked" --strip-components=1
"$unpacked/peerlog" --version
PEERLOG=$unpacked/peerlog "$@"
"""


@dataclass
class Part:
    name: str
    wanted_cores: int
    command: list
    cores: list = field(default_factory=list)
    process: subprocess.Popen = None
    started: float = 0
    minutes: float = 0

    @property
    def log(self):
        return LOGS / f"{self.name}.log"

    @property
    def passed(self):
        return self.process.returncode == 0

    def start(self, cores, wrapper):
        self.cores, self.started = cores, time.time()
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([*wrapper, *self.command], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                            start_new_session=True, preexec_fn=lambda: os.sched_setaffinity(0, cores))

    def has_ended(self):
        self.minutes = (time.time() - self.started) / 60
        if self.minutes > PART_MINUTES and self.process.poll() is None:
            self.kill()
            with open(self.log, "a") as log:
                print(f"ATTENTION: the part {self.name} was killed after {PART_MINUTES} minutes", file=log)
        return self.process.poll() is not None

    def kill(self):
        """Also ends what it left running, which would take cores from the next part."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def __str__(self):
        return f"{self.name}: {'passed' if self.passed else 'FAILED'} in {self.minutes:.1f} min on {len(self.cores)} cores"


def maven_parts(plugin, goals, shards):
    """Each shard is a name, cores, and patterns. It leaves out what an earlier one took, and the last takes the rest."""
    taken = ["**/*$*"]  # Nested classes, which Maven leaves out by default.
    for name, cores, patterns in shards:
        selection = [f"-D{plugin}.excludes={','.join(taken)}"] + [f"-D{plugin}.includes={','.join(patterns)}"] * bool(patterns)
        yield Part(name, cores, [*MAVEN, *goals, *selection, f"-DtempDir=surefire-{name}", f"-Dci.part={name}"])
        taken += patterns


def conformance(name, cores, *groups):
    only = [word for group in groups for word in ("--only", group)]
    return Part(f"conformance-{name}", cores, ["bash", "-c", UNPACKED, "bash", "python3", "-B", "-u", CONFORMANCE, *only])


def cases(name, cores, *selection):
    return Part(f"cases-{name}", cores, [
        "env", "PEERLOG_NO_BUILD=1", "python3", "-B", "acceptance/cases/run.py", "--as-listed", "--cores", str(cores),
        "--open-until", str(STARTED + 60 * OPEN_CASES_MINUTES), *selection])


def all_parts():
    """The long parts come first, and the many short ones fill the end."""
    return [
        *maven_parts("failsafe", ["failsafe:integration-test", "failsafe:verify"], [
            ("faults", 8, ["**/faults/*IT.java"]),
            ("abuse", 6, ["**/abuse/*IT.java", "**/disk/*IT.java", "**/console/*IT.java"]),
            ("acceptance", 6, [])]),
        *maven_parts("surefire", ["surefire:test"], [
            ("load", 4, ["**/simulation/Load*Test.java"]),
            ("simulation", 4, ["**/simulation/*Test.java", "**/replication/*Test.java"]),
            ("unit", 4, [])]),
        *([conformance("abuse", 6, "abuse"),
           conformance("limits", 6, "limits"),
           conformance("recovery", 4, "recovery"),
           conformance("damage", 4, "damage"),
           conformance("core", 6),
           conformance("values", 6, "values", "standard", "findings")] if CONFORMANCE.exists() else []),
        Part("archive", 1, ["bash", "-c", UNPACKED, "bash", "true"]),
        cases("crowds", 8, "B119-B120"),
        cases("loss", 7, LOSS),
        *(cases(f"{shard:02}", 4, "--without", "B119-B120", "--without", LOSS, "--shard", f"{shard}/{CASE_SHARDS}")
          for shard in range(1, CASE_SHARDS + 1)),
    ]


def say(text):
    print(f"[{(time.time() - STARTED) / 60:4.1f} min] {text}", flush=True)


def run(parts, side_by_side):
    free = sorted(os.sched_getaffinity(0))
    allowed, waiting, running = len(free), list(parts), []
    try:
        while waiting or running:
            while waiting and (share := min(waiting[0].wanted_cores, allowed) if side_by_side else allowed) <= len(free):
                part = waiting.pop(0)
                part.start(free[:share], PRIVATE_NETWORK if side_by_side else [])
                free = free[share:]
                running.append(part)
                say(f"{part.name}: started on cores {','.join(map(str, part.cores))}; its log is {part.log}")
            time.sleep(0.5)
            for part in [part for part in running if part.has_ended()]:
                part.kill()
                running.remove(part)
                free = sorted(free + part.cores)
                say(part)
    finally:
        for part in running:
            part.kill()


def report(parts):
    """The logs of the parts that failed come last, where a reader looks first."""
    parts = sorted(parts, key=lambda part: not part.passed)
    notices = []
    for part in parts:
        text = part.log.read_text(errors="replace")
        print(f"\n======== {part}\n{text}", end="")
        notices += [line for line in text.splitlines() if line.startswith("ATTENTION")]
    if not CONFORMANCE.exists():
        notices.append(f"ATTENTION: the conformance checks were skipped, since there is no {CONFORMANCE}")
    print("\n======== Summary", *notices, *parts, sep="\n")
    failed = [part.name for part in parts if not part.passed]
    say(f"FAILED: {' '.join(failed)}" if failed else "Every part passed.")
    return bool(failed)


def main():
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="PART", help="a part's name, or its beginning; by default, every part")
    parser.add_argument("--list", action="store_true", help="print the parts and the cores that each takes")
    parser.add_argument("--no-build", action="store_true", help="use what the last run built")
    parser.add_argument("--sequential", action="store_true", help="run one part at a time, on all the cores")
    options = parser.parse_args()
    parts = all_parts()
    if unknown := [name for name in options.names if not any(part.name.startswith(name) for part in parts)]:
        parser.error(f"no part is named {', '.join(unknown)}; --list shows them")
    parts = [part for part in parts if part.name.startswith(tuple(options.names or [""]))]
    if options.list:
        print(*(f"{part.name:22}{part.wanted_cores} cores" for part in parts), sep="\n")
        return 0

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if not options.no_build and any(subprocess.run(command).returncode for command in BUILD):
        say("FAILED: the build")
        return 1
    LOGS.mkdir(parents=True, exist_ok=True)
    isolated = bool(shutil.which("unshare")) and subprocess.run([*PRIVATE_NETWORK, "true"], capture_output=True).returncode == 0
    if not isolated:
        say("Network namespaces are not allowed here, so the parts run one at a time.")
    run(parts, side_by_side=isolated and not options.sequential)
    return report(parts)


if __name__ == "__main__":
    sys.exit(main())
