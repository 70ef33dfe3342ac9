"""B1750: a maker exports its bills as the manual says, to its auditor and its direct buyer. A tier between those two
adds a rule for alternate parts, so the denial names it, and the audit is complete once it is listed too.
In the control that tier has only the standard rules.
"""

from _access import CONTROL, conclude, must, small, standard_rules

CHAIN = ["airframer", "tier1", "tier2", "maker"]
ALTERNATES = """
.decl alternate(part: text, maker: text, other: text, by: text).
source(A, Other, By) :- source(A, P, M), alternate(P, M, Other, By).
"""

with small(CHAIN) as cluster:
    standard = standard_rules()
    rules = {
        "tier1": standard + ("" if CONTROL else ALTERNATES),
        "maker": standard.replace(".export source, component, ", ".export ")
        + ".export source, component to self, airframer, tier2.",
    }
    for level, peer in enumerate(CHAIN):
        cluster.put_rules(peer, rules.get(peer, standard))
        line = [f"P{level}", f"P{level + 1}", CHAIN[min(level + 1, 3)], 1]
        cluster.write(peer, add={"part": [[f"P{level}"]], "bom": [line]})
    cluster.write("maker", add={"part": [["P4"]], "raw": [["P4"]]})
    if not CONTROL:
        missing = must(cluster, "airframer", "GET", "/forms/upstream?part=P0", token="auditor")["missing"]
        if not any(each["reason"] == "denied" and "to tier1" in each["detail"] for each in missing):
            conclude("a denial that names tier1", missing, False)
        cluster.put_rules("maker", rules["maker"].replace("airframer, tier2", "airframer, tier1, tier2"))
    audit = must(cluster, "airframer", "GET", "/forms/upstream?part=P0", token="auditor")
    got = (audit["status"], len(audit["rows"]), audit["missing"])
    conclude("a complete audit of 5 rows", got, got == ("complete", 5, []))
