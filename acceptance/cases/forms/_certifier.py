"""acme's WING has forge's STRUT, whose certificates forge takes from the certifier sky. Then both of sky's nodes stop."""

import contextlib
import signal

from _audits import FOREVER, ask, certificates, each, standard_rules
from cluster import running
from common import stop

ASKS_SKY = "\ncertificate_of(P, S, F, U) :- issued@sky(self, P, S, F, U).\n"
SKY = ".decl issued(member: text, part: text, standard: text, first: date, last: date).\n.export issued.\n"


@contextlib.contextmanager
def consortium(forge_asks_sky=True):
    with running(["acme", "forge", "mill", "sky"], 4, "-Xmx512m") as cluster:
        rules = standard_rules()
        for peer, program in {
            "acme": rules,
            "forge": rules + ASKS_SKY * forge_asks_sky,
            "mill": rules,
            "sky": SKY,
        }.items():
            cluster.put_rules(peer, program)
        cluster.write("sky", {"issued": [["forge", "STRUT", "AS9100", "2020-01-01", FOREVER]]})
        cluster.write("mill", {"part": each("BAR"), "raw": each("BAR"), "certificate": certificates("BAR")})
        cluster.write("forge", {"part": each("STRUT"), "bom": [["STRUT", "BAR", "mill", 1]]})
        cluster.write(
            "acme",
            {
                "part": each("WING"),
                "product": each("WING"),
                "certificate": certificates("WING"),
                "bom": [["WING", "STRUT", "forge", 1]],
            },
        )
        yield cluster


def stop_sky(cluster):
    """Each other peer keeps a copy."""
    for copy in ("primary", "replica"):
        stop(cluster, cluster.peers["sky"][copy], signal.SIGKILL)


def at_acme(cluster, name, **parameters):
    return ask(cluster, "acme", {"form": name, "parameters": parameters, "deadline_ms": 8000}, copy="replica")


def row_of(answer, product):
    if [each["peer"] for each in answer["missing"]] != ["sky"]:
        raise RuntimeError(f"sky alone should be missing: {answer['missing']}")
    return next(row for row in answer["rows"] if row["Product"] == product)
