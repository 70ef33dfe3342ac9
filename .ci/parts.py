"""What CI builds and runs. docs/contributing.md says how to add to it."""

import random
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from xml.etree import ElementTree

from scheduler import LOGS, Part

sys.path.append(str(Path(__file__).resolve().parents[1] / "acceptance/cases"))
from bugs import read_bugs

CONFORMANCE = Path("../shared/conformance/run.py")

LAST_BREAK = "8997f7a2"  # Release 0.1.0, which shares no wire version with later ones.

FAILSAFE = "failsafe:integration-test failsafe:verify"

# The parts have no network, so the build runs one test of each kind, which makes Maven fetch what runs tests.
FETCH_TEST_RUNNERS = (
    "-Dtest=ExpectedFailureTest -Dsurefire.failIfNoSpecifiedTests=false"
    " -Dit.test=LauncherIT#aCopiedTree* -Dfailsafe.failIfNoSpecifiedTests=false"
).split()

# Without Error Prone and the format check, for which every core would have to wait. The part `readme` runs those.
BUILD = [
    ["mvn", "-B", "-ntp", "-Dquick", "-Pfull", "package", *FAILSAFE.split(), *FETCH_TEST_RUNNERS],
    ["tools/acceptance-java", "-version"],  # Gathers what tools/faults needs, for a case that uses it.
]

QUICK_BUILD = [["tools/lint"], ["mvn", "-B", "-ntp", "verify", "-DskipITs", "-Dtest.forks=5"]]

# Maven finds the other modules' classes only if it has passed through `compile`. The parts share one tree, so every
# step of that which writes is skipped.
MAVEN = "mvn -B -o -Dquick -Dmaven.main.skip -Dmaven.resources.skip -Dexec.skip compile".split()

# The README's command, as a newcomer runs it. It has a copy of the sources, since it rewrites the jars.
README = """set -eo pipefail
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
# tar exits with 1 if another part adds a cache to a folder meanwhile.
{ tar c --exclude={target,.git,node_modules,./demo-cluster} . || (($? == 1)); } | tar x -C "$copy"
cd "$copy"
mvn -B -ntp verify
"""

# Tests that use the unpacked archive also show that it holds all that a node needs. Its training halves each start.
RELEASE = (LOGS / "release").resolve()
UNPACK = f"""set -e
tools/package
rm -rf '{RELEASE}' && mkdir '{RELEASE}'
tar xzf server/target/peerlog-*.tar.gz -C '{RELEASE}' --strip-components=1
'{RELEASE}/peerlog' --version
"""
# A node that trained would change how every later node of this tree starts.
AS_BUILT = ["env", "PEERLOG_NO_BUILD=1", "PEERLOG_NO_TRAINING=1"]
RELEASED_PYTHON = [*AS_BUILT, f"PEERLOG={RELEASE}/peerlog", "python3", "-B", "-u"]
BUILT_PYTHON = [*AS_BUILT, "python3", "-B", "-u"]

# The operators' cases wait for states, with little load. The others judge deadlines under an attack or a crowd.
CASE_CORES = {"operator": 2, "language": 2}
USUAL_CASE_CORES = 4
CROWDED_CASE_CORES = {
    "promises/failover_is_slow_in_a_crowd": 8,
    "promises/goodput_falls_in_an_overload": 8,
    "promises/lost_packets_taken_for_load": 7,
}

# The load simulations run in virtual time, so they can't disturb each other. The unit tests often wait for timers.
SHARD_OPTIONS = {
    "load": "-Dtest.jvm=-XX:+UseParallelGC -Djunit.jupiter.execution.parallel.enabled=true"
    " -Djunit.jupiter.execution.parallel.mode.default=concurrent",
    "simulation-engine": "-Dtest.jvm=-XX:+UseParallelGC",
    "simulation-replication": "-Dtest.jvm=-XX:+UseParallelGC",
    "unit": "-Dtest.forks=3",
}

# Their long tests must read no clock. In a full run, each has one core of its own, and threads for more.
BORROWERS = ("load", "simulation-engine", "simulation-replication")
BORROWERS_THREADS = ["env", "JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=8"]

# These run one command after another, and need little speed.
COMMAND_TESTS = (
    "AuditCommandIT DemoIT ExactCommandsIT FirstAuditIT JoinGuideIT LauncherIT LoadAndImportIT MonitorIT TutorialIT"
)

Shard = tuple[str, int, int, str]


def maven_parts(plugin: str, goals: str, shards: Sequence[Shard], without: Sequence[str] = ()) -> Iterator[Part]:
    """A shard is a name, its cores, the least cores, and its classes. It leaves out what an earlier one took."""
    taken = ["**/*$*", *without]  # The first is for nested classes, which Maven leaves out by default.
    for name, cores, least_cores, classes in shards:
        patterns = [f"**/{pattern}.java" for pattern in classes.split()]
        options = [
            "-Pfull",
            f"-DtempDir=surefire-{name}",
            f"-Dci.part={name}",
            f"-D{plugin}.excludes={','.join(taken)}",
        ]
        options += [f"-D{plugin}.includes={','.join(patterns)}"] if patterns else []
        options += SHARD_OPTIONS.get(name, "").split()
        yield Part(name, cores, [*MAVEN, *goals.split(), *options], least_cores)
        taken += patterns


def junit_parts(is_full_run: bool) -> Iterator[Part]:
    """The last shard of each kind takes the rest, so a new class is never left out.

    In a full run, they leave out the tests that `readme` runs.
    """
    unit_shards = [
        ("load", 4, 1, "simulation/Load*Test"),
        ("simulation-engine", 4, 1, "simulation/*Test"),
        ("simulation-replication", 4, 1, "replication/*Test"),
        ("unit", 4, 1, ""),
    ]
    process_shards = [
        ("faults-wide", 8, 6, "faults/WideFaultsIT"),
        ("faults", 8, 4, "faults/FaultsIT"),
        ("faults-clients", 4, 4, "faults/*IT"),
        ("abuse", 6, 4, "abuse/*IT"),
        ("cost", 2, 1, "cost/*IT"),
        ("disk", 4, 2, "disk/*IT"),
        ("console", 4, 2, "console/*IT"),
        ("acceptance-commands", 2, 2, COMMAND_TESTS),
        ("acceptance", 4, 2, ""),
    ]
    for part in maven_parts("surefire", "surefire:test" + " -Dgroups=long" * is_full_run, unit_shards):
        if is_full_run and part.name in BORROWERS:
            part.borrows, part.cores, part.command = True, 1, [*BORROWERS_THREADS, *part.command]
        yield part
    in_readme = ElementTree.parse("pom.xml").findtext("{*}properties/{*}failsafe.includes", "").split(",")
    for part in maven_parts("failsafe", FAILSAFE, process_shards, without=in_readme if is_full_run else []):
        if part.name.startswith(("acceptance", "console")):  # They start hundreds of commands.
            part.after, part.command = "release", [*part.command, f"-Dpeerlog.installed={RELEASE}"]
        yield part


def conformance_parts() -> Iterator[Part]:
    shards = [
        ("core", 4, 2, ""),
        ("values", 4, 2, "values standard findings"),
        ("evidence", 2, 2, "evidence"),
        ("sync", 2, 2, "sync"),
        ("portfolio", 2, 2, "portfolio"),
        ("recovery", 4, 2, "recovery"),
        ("damage", 4, 2, "damage"),
        ("abuse", 6, 4, "abuse"),
        ("limits", 6, 4, "limits"),
    ]
    for name, cores, least_cores, groups in shards if CONFORMANCE.exists() else []:
        runner = [".ci/begin_afresh.py"] if name == "recovery" else []
        command = [*RELEASED_PYTHON, *runner, str(CONFORMANCE), *(f"--only={group}" for group in groups.split())]
        yield Part(f"conformance-{name}", cores, command, least_cores, after="release")


def promise_parts() -> Iterator[Part]:
    """The seeds are fixed, so that a change is judged on the faults that the code before it withstood."""
    faults = enumerate(["crash", "disk", "power", "network", "move", "three-copies"], start=5201)
    for seed, scenario in [*faults, (5206, "upgrade")]:
        check = ["acceptance/promise-check/check.py", scenario, f"--seed={seed}", "--as-listed"]
        command = [*RELEASED_PYTHON, *check, f"--keep={LOGS}/promises-{scenario}"]
        yield Part(f"promises-{scenario}", 6, command, least_cores=6, after="release")


def upgrade_parts() -> Iterator[Part]:
    demo = "acceptance/upgrade/installed_demo.sh"
    yield Part("install-packages", 2, [demo, "archive", "deb"], after="release")
    if Path(".git").exists():
        yield Part("install-clone", 2, [demo, "clone"], needs_registries=True)
    # A shallow clone lacks the commit.
    if subprocess.run(["git", "cat-file", "-e", LAST_BREAK], capture_output=True, check=False).returncode == 0:
        cross = [*RELEASED_PYTHON, "acceptance/upgrade/across_a_break.py", LAST_BREAK, "--base-port=7500"]
        yield Part("upgrade-across-a-break", 2, cross, after="release", needs_registries=True)
    yield Part("monitoring", 1, ["tools/check-monitoring"], needs_registries=True)


def case_parts(of_open_bugs: bool) -> list[Part]:
    """Open bugs' cases get no trained cache, since some of those bugs need a cold start."""
    tests = [test for bug in read_bugs() if bug.is_open == of_open_bugs for test in bug.tests]
    parts = []
    for case in dict.fromkeys(test.removesuffix(".py") for test in tests if test.endswith(".py")):
        cores = CROWDED_CASE_CORES.get(case) or CASE_CORES.get(case.split("/")[0], USUAL_CASE_CORES)
        runner = ["acceptance/cases/run.py", "--as-listed", f"--cores={cores}", case]
        name = f"{'open' if of_open_bugs else 'case'}-{case.replace('/', '-')}"
        if of_open_bugs:
            parts.append(Part(name, cores, [*BUILT_PYTHON, *runner], least_cores=cores))
        else:
            lends = case.split("/")[0] in CASE_CORES
            parts.append(Part(name, cores, [*RELEASED_PYTHON, *runner], cores, after="release", lends=lends))
    return parts


def required_parts(is_full_run: bool = False) -> list[Part]:
    """The most telling come first, for a machine that has no time for all."""
    return [
        Part("release", 4, ["bash", "-c", UNPACK], least_cores=2),
        Part("readme", 2, ["bash", "-c", README], needs_registries=True),
        Part("lint", 1, ["tools/lint"], needs_registries=True),
        Part("python-install", 1, ["tools/test-python", "install"], needs_registries=True),
        Part("python-tests", 2, [*AS_BUILT, "tools/test-python", "run"], after="python-install"),
        *conformance_parts(),
        *sorted(junit_parts(is_full_run), key=lambda part: part.name not in ("unit", "acceptance")),
        *promise_parts(),
        *upgrade_parts(),
        *case_parts(of_open_bugs=False),
    ]


def quick_parts() -> list[Part]:
    """What follows QUICK_BUILD: the costs, and the core of the conformance checks."""
    cost = [*MAVEN, *FAILSAFE.split(), "-Dci.part=quick", "-Dfailsafe.includes=**/CostIT.java"]
    parts = [Part("quick-cost", 2, cost)]
    if CONFORMANCE.exists():
        parts.append(Part("quick-conformance", 2, [*BUILT_PYTHON, str(CONFORMANCE), "--programs=10"]))
    return parts


def optional_parts() -> list[Part]:
    """They can't fail the build. They are shuffled, so that each gets its turn in the spare time of some run."""
    parts = case_parts(of_open_bugs=True)
    return random.sample(parts, len(parts))
