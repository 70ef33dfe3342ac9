"""Runs parts side by side. Each has a log, a network namespace, and cores of its own.

Many tests judge replies by the clock, so their cores are never shared, however idle they leave them.
The simulations read no clock. They borrow the idle time of parts that only wait for states, and of free cores.
"""

import os
import signal
import subprocess
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

STARTED = time.monotonic()
LOGS = Path("target/ci")
PRIVATE_NETWORK = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# Linux first shares a core between sessions, by their autogroups' priority, and only then between their threads.
IDLE_PRIORITY = ["sh", "-c", 'echo 19 2>/dev/null >/proc/self/autogroup; exec chrt --idle 0 "$@"', "sh"]
HANG_MINUTES = 45  # A part that hangs must not keep the others' logs from being printed.


def now() -> float:
    """The minutes since the run began."""
    return (time.monotonic() - STARTED) / 60


def say(text: str) -> None:
    print(f"[{now():4.1f} min] {text}", flush=True)


@dataclass(eq=False)
class Part:
    name: str
    cores: int
    command: list[str]
    least_cores: int = 1  # With fewer, it would miss its deadlines through no fault of the code.
    after: tuple[str, ...] = ()  # The names of the parts that must end first.
    needs_registries: bool = False
    lends: bool = False  # It has no close deadline, so a part that borrows may run while it waits.
    borrows: bool = False
    is_preparation: bool = False  # It fetches or builds what others need, before any test starts.
    is_long: bool = False  # Only the long run has it.
    expected_minutes: float = 1.0
    must_end_by: float | None = None  # On a small machine, it is left out if it would end later.

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"


def busy_minutes(cores: Iterable[int]) -> float:
    """Counts by core, because the nodes that a test starts are often not its children."""
    lines = {words[0]: words[1:] for words in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user_nice_system = (int(ticks) for core in cores for ticks in lines[f"cpu{core}"][:3])
    return sum(user_nice_system) / os.sysconf("SC_CLK_TCK") / 60


class Job:
    """A part that has been started."""

    def __init__(self, part: Part, cores: list[int], is_isolated: bool) -> None:
        self.part, self.cores = part, cores
        self.started, self.busy_before = now(), busy_minutes(cores)
        self.minutes = self.cpu_minutes = 0.0
        self.expected_end = self.started + part.expected_minutes * max(1, part.cores / len(cores))
        wrapper = PRIVATE_NETWORK if is_isolated and not part.needs_registries else []
        priority = IDLE_PRIORITY if part.borrows else []
        with open(part.log, "w") as log:
            self.process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), *wrapper, *priority, *part.command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    @property
    def passed(self) -> bool:
        return self.process.returncode == 0

    def has_ended(self) -> bool:
        if self.process.poll() is None and now() - self.started > HANG_MINUTES:
            self.stop()
            with open(self.part.log, "a") as log:
                print(f"ATTENTION: the part {self.part.name} was killed after {HANG_MINUTES} minutes", file=log)
        return self.process.poll() is not None

    def move_to(self, cores: Sequence[int]) -> None:
        """A thread that is being born may be missed, until the next call."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(ProcessLookupError, FileNotFoundError):
                for thread in os.listdir(f"/proc/{pid}/task") if os.getsid(int(pid)) == self.process.pid else []:
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), cores)

    def stop(self) -> None:
        """Also ends what it left running, which would take cores from the next part."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        self.minutes, self.cpu_minutes = now() - self.started, busy_minutes(self.cores) - self.busy_before

    def __str__(self) -> str:
        return (
            f"{self.part.name}: {'passed' if self.passed else 'FAILED'} in {self.minutes:.1f} min"
            f" on {len(self.cores)} cores, which were busy for {self.cpu_minutes:.1f} min"
        )


@dataclass
class Scheduler:
    """Starts parts in the order given. A later one may overtake, unless it would delay the first that waits."""

    is_isolated: bool
    is_sequential: bool
    free: list[int] = field(default_factory=lambda: sorted(os.sched_getaffinity(0)))
    running: list[Job] = field(default_factory=list)
    ended: list[Job] = field(default_factory=list)
    left_out: list[Part] = field(default_factory=list)

    def run(self, parts: Sequence[Part]) -> None:
        waiting = list(parts)
        try:
            while waiting or self.running:
                self.start_those_that_fit(waiting)
                self.lend_cores()
                time.sleep(0.2)
                for job in [job for job in self.running if job.has_ended()]:
                    job.stop()
                    self.running.remove(job)
                    self.ended.append(job)
                    self.free = sorted(self.free + job.cores)
                    say(str(job))
        finally:
            for job in self.running:
                job.stop()

    def lend_cores(self) -> None:
        lent = self.free + [core for job in self.running if job.part.lends for core in job.cores]
        for job in self.running:
            if job.part.borrows:
                job.move_to(job.cores + lent)

    def start_those_that_fit(self, waiting: list[Part]) -> None:
        all_cores = len(self.free) + sum(len(job.cores) for job in self.running)
        reserved_from, unreserved = float("inf"), 0
        ended = {job.part.name for job in self.ended}
        for part in list(waiting):
            if any(other.name in part.after for other in self.left_out):
                waiting.remove(part)
                self.left_out.append(part)
            if not ended.issuperset(part.after):
                continue
            share = all_cores if self.is_sequential else min(part.cores, all_cores)
            end = now() + part.expected_minutes * max(1, part.cores / share)
            if part.must_end_by is not None and end > part.must_end_by:
                waiting.remove(part)
                self.left_out.append(part)
            elif part.must_end_by is not None and any(other.must_end_by is None for other in waiting):
                continue
            elif share > len(self.free):
                if reserved_from == float("inf"):
                    reserved_from, unreserved = self.room_for(share)
            elif end <= reserved_from or share <= unreserved:
                unreserved -= share if end > reserved_from else 0
                waiting.remove(part)
                self.running.append(Job(part, self.free[:share], self.is_isolated))
                del self.free[:share]

    def room_for(self, cores: int) -> tuple[float, int]:
        """When so many cores are expected to be free, and how many more will be then."""
        free = len(self.free)
        # A job that is overdue is expected to need as long again. Otherwise a wide part would wait for just that job.
        ends = sorted((now() + abs(job.expected_end - now()), len(job.cores)) for job in self.running)
        for end, released in ends:
            free += released
            if free >= cores:
                return end, free - cores
        raise AssertionError(f"the machine has no {cores} cores")
