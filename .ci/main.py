"""Builds once, runs the parts of CI side by side, and reports. Start it through .ci/run, which installs what they need."""

import argparse
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from parts import BUILD, CONFORMANCE, QUICK_BUILD, all_parts, quick_parts, unbuildable_parts
from scheduler import LOGS, PRIVATE_NETWORK, Job, Part, Scheduler, say

TIMES = Path(".ci/minutes.txt")
FULL_RUN_CORES = 16  # A machine with fewer runs what it has time and cores for, and says what it left out.
BUILD_CORES = 12
LONG_MINUTES = 4
SMALL_MACHINE_MINUTES = 65  # A run may take 90, and the recorded times are those of a fast machine.


def read_times() -> dict[str, float]:
    lines = [line.split() for line in TIMES.read_text().splitlines() if not line.startswith("#")]
    return {name: float(minutes) for minutes, name in lines}


def record_times(jobs: list[Job]) -> None:
    times = read_times() | {job.part.name: job.minutes for job in jobs if job.passed}
    known = {part.name for part in all_parts()}
    lines = [f"{minutes:4.1f} {name}\n" for name, minutes in sorted(times.items()) if name in known]
    TIMES.write_text("# Only orders the parts. `.ci/run --record-times` writes it.\n" + "".join(lines))


def in_order(parts: list[Part]) -> list[Part]:
    """Longest first, but the parts that lend come early, so that they meet those that borrow."""
    needed = {name for part in parts for name in part.after}

    def rank(part: Part) -> tuple[bool, bool, float]:
        is_early = part.borrows or part.lends or part.expected_minutes >= LONG_MINUTES
        return part.name in needed, is_early, part.expected_minutes

    return sorted(parts, key=rank, reverse=True)


def with_those_needed(chosen: list[Part], parts: list[Part]) -> list[Part]:
    needed = {name for part in chosen for name in part.after}
    return [part for part in parts if part.name in needed and part not in chosen] + chosen


def plan(
    names: list[str], cores: int, is_long_run: bool = False, has_gate: bool = True
) -> tuple[list[Part], list[Part]]:
    """The parts to run, in order, and those for which this machine is too small, or this clone too shallow."""
    if names == ["quick"]:
        return quick_parts(), []
    is_full_run = not names and cores >= FULL_RUN_CORES
    parts, times = all_parts(is_full_run), read_times()
    for part in parts:
        part.expected_minutes = times.get(part.name, part.expected_minutes)
    if not names:
        chosen = [part for part in parts if (is_long_run if part.is_long else has_gate)]
        parts = with_those_needed(chosen, parts)
    impossible = unbuildable_parts()
    if names:
        if unknown := [name for name in names if not any(part.name.startswith(name) for part in parts)]:
            raise SystemExit(f"No part is named {', '.join(unknown)}; --list shows them.")
        parts = with_those_needed([part for part in parts if part.name.startswith(tuple(names))], parts)
    elif is_full_run:
        parts = in_order(parts)
    else:
        impossible |= {part.name for part in parts if part.least_cores > cores}
        for part in parts:
            if part.name not in ("release", "readme", "lint-install", "lint") and not is_long_run:
                part.must_end_by = SMALL_MACHINE_MINUTES
    return [part for part in parts if part.name not in impossible], [part for part in parts if part.name in impossible]


def report(jobs: list[Job], left_out: list[Part]) -> bool:
    """Returns whether all passed. The logs of those that failed come last, where a reader looks first."""
    jobs = sorted(jobs, key=lambda job: not job.passed)
    notices = []
    for job in jobs:
        lines = job.part.log.read_text(errors="replace").splitlines()
        results = [line for line in lines if "Tests run:" in line or "fails as expected" in line or " passed, " in line]
        print(f"\n======== {job}", *(results if job.passed else lines), sep="\n")
        notices += [line for line in lines if line.startswith("ATTENTION")]
    if not CONFORMANCE.exists():
        notices.append(f"ATTENTION: the conformance checks were skipped, since there is no {CONFORMANCE}")
    notices += [f"ATTENTION: {part.name} was NOT RUN, for want of time, cores or history" for part in left_out]
    print("\n======== Summary", *notices, *jobs, sep="\n")
    held, busy = sum(job.minutes * len(job.cores) for job in jobs), sum(job.cpu_minutes for job in jobs)
    say(f"The parts held {held:.0f} core-minutes, and kept them busy for {busy:.0f}. Their logs are in {LOGS}.")
    failed = [job.part.name for job in jobs if not job.passed]
    say(f"FAILED: {' '.join(failed)}" if failed else "Every part that ran has passed.")
    print(f"parts: {len(jobs) - len(failed)} passed, {len(failed)} failed, {len(left_out)} skipped")
    return not failed


def can_isolate() -> bool:
    if not shutil.which("unshare"):
        return False
    return subprocess.run([*PRIVATE_NETWORK, "true"], capture_output=True).returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument(
        "names", nargs="*", metavar="PART", help="a part's name, its beginning, or `quick`; by default, the gate"
    )
    parser.add_argument("--long", action="store_true", help="add the parts that must pass before a release")
    parser.add_argument("--only-long", action="store_true", help="run just those, as after a gate that passed")
    parser.add_argument("--list", action="store_true", help="print the parts, with their cores and minutes")
    parser.add_argument("--no-build", action="store_true", help="use what the last run built")
    parser.add_argument("--sequential", action="store_true", help="run one part at a time, on all the cores")
    parser.add_argument("--record-times", action="store_true", help=f"write the parts' times in {TIMES}")
    options = parser.parse_args()
    cores = FULL_RUN_CORES if options.list else len(os.sched_getaffinity(0))
    parts, impossible = plan(options.names, cores, options.long or options.only_long, not options.only_long)
    if options.list:
        print(*(f"{part.cores} cores {part.expected_minutes:4.1f} min  {part.name}" for part in parts), sep="\n")
        return 0

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    LOGS.mkdir(parents=True, exist_ok=True)
    is_isolated = can_isolate()
    if not is_isolated:
        say("Network namespaces are not allowed here, so the parts run one at a time.")
    say(f"Each part's log is in {LOGS}.")
    scheduler = Scheduler(is_isolated, is_sequential=options.sequential or not is_isolated, left_out=impossible)
    # A small machine fetches each thing in its turn, since it may have no time for the part that needs it.
    first = [part for part in parts if part.is_preparation and part.must_end_by is None]
    steps = QUICK_BUILD if options.names == ["quick"] else BUILD
    build = Part("build", BUILD_CORES, ["sh", "-c", " && ".join(map(shlex.join, steps))], needs_registries=True)
    scheduler.run(first if options.no_build else [build, *first])
    if all(job.passed for job in scheduler.ended):
        scheduler.run([part for part in parts if part not in first])
    if options.record_times:
        record_times(scheduler.ended)
    return 0 if report(scheduler.ended, scheduler.left_out) else 1


if __name__ == "__main__":
    sys.exit(main())
