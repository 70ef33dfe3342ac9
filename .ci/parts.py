"""What CI builds and runs. docs/contributing.md says how to add to it."""

import os
import secrets
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from xml.etree import ElementTree

from scheduler import LOGS, Part

sys.path.append(str(Path(__file__).resolve().parents[1] / "acceptance/cases"))
from bugs import Bug, read_bugs
from releases import FORMAT_ONE, RELEASE_0_1_0, RELEASE_0_2_0, RELEASE_0_3_0, RELEASE_0_4_0, home_of

CONFORMANCE = Path("../shared/conformance/run.py")
CASES = Path("acceptance/cases")
LONG_RUN_BUGS = Path(".ci/long-run.txt")

os.environ.setdefault("PEERLOG_RELEASES", str((LOGS / "releases").resolve()))

# By shard, each conformance check that a case takes the place of. journal/bugs/B600-*.md says why.
REPLACED_CHECKS = {
    "damage": [
        ("a_peer_is_restored_while_a_query_waits_for_another", "caveats/restore_during_a_query_mixes_histories.py")
    ]
}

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

# These folders' cases run commands or wait for states, with little load. The others judge deadlines under load.
LIGHT_CASES = (
    "access audits caveats clients contracts files forms language lots membership operations operator writes".split()
)
LIGHT_CASE_CORES = 2
USUAL_CASE_CORES = 4
CROWDED_CASE_CORES = {
    "promises/expiring_outgrows_its_memory": 6,
    "promises/failover_is_slow_in_a_crowd": 8,
    "promises/light_queries_are_refused_in_a_move": 6,
    "promises/goodput_falls_in_an_overload": 8,
    "promises/lost_packets_taken_for_load": 7,
}

# These bugs show best on nodes that start cold, so their cases get no trained cache.
COLD_BUGS = {85, 107, 109, 110, 111, 116, 119, 120, 121}

# What a case needs besides the release, by a word in its source or in a module that its folder shares.
CASE_NEEDS = {
    "python_client": "python-install",
    "FORMAT_ONE": f"build-{FORMAT_ONE}",
    "RELEASE_0_1_0": f"build-{RELEASE_0_1_0}",
    "RELEASE_0_2_0": f"build-{RELEASE_0_2_0}",
    "RELEASE_0_3_0": f"build-{RELEASE_0_3_0}",
    "RELEASE_0_4_0": f"build-{RELEASE_0_4_0}",
}

# An open bug may be a hang, which must not hold its cores for long.
OPEN_LIGHT_CASE_SECONDS, OPEN_CASE_SECONDS = 180, 300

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
            part.after, part.command = ("release",), [*part.command, f"-Dpeerlog.installed={RELEASE}"]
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
        command = [*RELEASED_PYTHON, str(CONFORMANCE), *(f"--only={group}" for group in groups.split())]
        command += [f"--skip={check}" for check, case in REPLACED_CHECKS.get(name, []) if (CASES / case).exists()]
        yield Part(f"conformance-{name}", cores, command, least_cores, after=("release",))
    if CONFORMANCE.exists():
        loops = [*RELEASED_PYTHON, ".ci/untimed_loops.py", str(CONFORMANCE.with_name("loops.py"))]
        yield Part("conformance-loops", 4, loops, least_cores=3, after=("release",))


def preparation(name: str, cores: int, command: Sequence[str]) -> Part:
    """It tests nothing, so it may try a registry again."""
    thrice = ["sh", "-c", '"$@" || "$@" || "$@"', "sh"]
    return Part(name, cores, [*thrice, *command], needs_registries=True, is_preparation=True)


def promise_part(name: str, scenario: str, seed: int, python: Sequence[str] = RELEASED_PYTHON) -> Part:
    check = ["acceptance/promise-check/check.py", scenario, f"--seed={seed}", "--as-listed"]
    command = [*python, *check, f"--keep={LOGS}/promises-{name}"]
    cores = 8 if scenario == "move" else 6  # On six, it is the case of B248.
    return Part(f"promises-{name}", cores, command, least_cores=cores, after=("release",))


def promise_parts() -> Iterator[Part]:
    """The gate's seeds are fixed, so that a change is judged on the faults that the code before it withstood."""
    seeds = {"crash": 5201, "disk": 5202, "power": 5203, "network": 5204, "move": 5205, "three-copies": 5206}
    for test in (Path(test) for bug in read_bugs() if bug.is_open for test in bug.tests):
        if test.parent.name == "promise-check" and test.name != "upgrade":
            seeds.setdefault(test.name, 5207)
    for scenario, seed in seeds.items():
        yield promise_part(scenario, scenario, seed)
    yield promise_part("next-release", "upgrade", 5206)
    builds = [f"PEERLOG={home_of(RELEASE_0_4_0)}/peerlog", f"PEERLOG_NEXT={RELEASE}/peerlog"]
    upgrade = promise_part("upgrade", "upgrade", 5206, ["env", *builds, *BUILT_PYTHON])
    upgrade.after += (f"build-{RELEASE_0_4_0}",)
    yield upgrade
    for scenario in dict.fromkeys([*seeds, "two-disks", "storm", "hostile", "spy", "saboteur"]):
        part = promise_part(f"new-seed-{scenario}", scenario, secrets.randbelow(1_000_000))
        part.is_long, part.expected_minutes = True, 2.5
        yield part


def old_build_parts() -> Iterator[Part]:
    """The last three releases are trained, since the tests that run their nodes judge deadlines."""
    for commit in (FORMAT_ONE, RELEASE_0_1_0, RELEASE_0_2_0, RELEASE_0_3_0, RELEASE_0_4_0):
        command = "--version" if commit in (FORMAT_ONE, RELEASE_0_1_0) else "train"
        yield preparation(f"build-{commit}", 4, ["python3", "-B", str(CASES / "releases.py"), commit, command])


def unbuildable_parts() -> set[str]:
    """The builds of commits that a shallow clone lacks."""

    def is_absent(commit: str) -> bool:
        return subprocess.run(["git", "cat-file", "-e", commit], capture_output=True, check=False).returncode != 0

    return {part.name for part in old_build_parts() if is_absent(part.name.removeprefix("build-"))}


def upgrade_parts() -> Iterator[Part]:
    demo = "acceptance/upgrade/installed_demo.sh"
    yield Part("install-packages", 2, [demo, "archive", "deb"], after=("release",))
    if Path(".git").exists():
        yield Part("install-clone", 2, [demo, "clone"], needs_registries=True)
    # That release shares no wire version with later ones.
    cross = ["acceptance/upgrade/across_a_break.py", f"{home_of(RELEASE_0_1_0)}/peerlog", "--base-port=7500"]
    yield Part("upgrade-across-a-break", 2, [*RELEASED_PYTHON, *cross], after=("release", f"build-{RELEASE_0_1_0}"))
    yield preparation("monitoring-install", 1, ["tools/check-monitoring", "install"])
    yield Part("monitoring", 1, ["tools/check-monitoring"], after=("monitoring-install",))


def form_check_part() -> Part:
    command = ["acceptance/form-check/run.py", "--seeds=5", "--seconds=600", "--fresh", "--faults", "damage"]
    return Part("form-check", 2, [*RELEASED_PYTHON, *command], after=("release", f"build-{RELEASE_0_3_0}"))


def is_left_to_the_long_run(case: str, bugs: Sequence[Bug]) -> bool:
    """An open bug's case can fail the build only if it runs a scenario of the promise check."""
    if all(bug.is_open for bug in bugs):
        file = CASES / f"{case}.py"
        return file.exists() and "_scenario" not in file.read_text()
    listed = {line.split()[0] for line in LONG_RUN_BUGS.read_text().splitlines() if line.startswith("B")}
    return all(f"B{bug.number}" in listed and any("/" not in test for test in bug.tests) for bug in bugs)


def needs_of(case: str) -> list[str]:
    file = CASES / f"{case}.py"
    source = "".join(path.read_text() for path in (file, *file.parent.glob("_*.py")) if path.exists())
    return [part for word, part in CASE_NEEDS.items() if word in source]


def case_parts(of_open_bugs: bool) -> Iterator[Part]:
    bugs = [bug for bug in read_bugs() if bug.is_open == of_open_bugs]
    cases = {test.removesuffix(".py"): bug for bug in bugs for test in bug.tests if test.endswith(".py")}
    for case, bug in cases.items():
        folder = case.split("/")[0]
        is_light = folder in LIGHT_CASES
        # Few cores can't make an open bug's case fail the build, but would give a bug of overload another cause.
        needs_speed = folder in ("overload", "promises") if of_open_bugs else not is_light
        cores = CROWDED_CASE_CORES.get(case, USUAL_CASE_CORES) if needs_speed else LIGHT_CASE_CORES
        python = BUILT_PYTHON if bug.number in COLD_BUGS else RELEASED_PYTHON
        command = [*python, str(CASES / "run.py"), "--as-listed", f"--cores={cores}", case]
        if of_open_bugs:
            command.append(f"--seconds={OPEN_LIGHT_CASE_SECONDS if is_light else OPEN_CASE_SECONDS}")
        name = f"{'open' if of_open_bugs else 'case'}-{case.replace('/', '-')}"
        after = ("release", *needs_of(case))
        part = Part(name, cores, command, cores, after, lends=is_light, expected_minutes=0.25 if is_light else 1.0)
        part.is_long = is_left_to_the_long_run(case, [each for each in bugs if f"{case}.py" in each.tests])
        yield part


def all_parts(is_full_run: bool = False) -> list[Part]:
    """The most telling come first, for a machine that has no time for all."""
    return [
        Part("release", 4, ["bash", "-c", UNPACK], least_cores=2),
        Part("readme", 2, ["bash", "-c", README], needs_registries=True),
        preparation("lint-install", 1, ["tools/lint", "--install"]),
        Part("lint", 1, ["tools/lint"], after=("lint-install",)),
        preparation("python-install", 1, ["tools/test-python", "install"]),
        Part("python-tests", 2, [*AS_BUILT, "tools/test-python", "run"], after=("python-install",)),
        *conformance_parts(),
        *sorted(junit_parts(is_full_run), key=lambda part: part.name not in ("unit", "acceptance")),
        *old_build_parts(),
        *promise_parts(),
        form_check_part(),
        *upgrade_parts(),
        *case_parts(of_open_bugs=False),
        *case_parts(of_open_bugs=True),
    ]


def quick_parts() -> list[Part]:
    """What follows QUICK_BUILD: the costs, and the core of the conformance checks."""
    cost = [*MAVEN, *FAILSAFE.split(), "-Dci.part=quick", "-Dfailsafe.includes=**/CostIT.java"]
    parts = [Part("quick-cost", 2, cost)]
    if CONFORMANCE.exists():
        parts.append(Part("quick-conformance", 2, [*BUILT_PYTHON, str(CONFORMANCE), "--programs=10"]))
    return parts
