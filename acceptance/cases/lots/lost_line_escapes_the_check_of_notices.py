"""A misspelt notice is taken for a part whose line a rule gave, or that left before the first lot was loaded (P244).

With --control, the lines are still in the bills.
"""

from _lots import Member, files, main, notice

OWN_RULES = "\n.decl fitted(assembly: text, part: text, maker: text).\nsource(A, P, M) :- fitted(A, P, M).\n"
SHIPPED = files(shipment=["DOOR,S-1,Northern Air,2026-02-02"])


def bills(*more: str) -> dict[str, str]:
    lines = ["DOOR,BOLT,Alder,1", *more]
    return files(part=["DOOR"], product=["DOOR"], raw=["BOLT", "00417"][: len(lines)], outside=["Alder"], bom=lines)


def steps(acme: Member, rivet: Member, trigger: bool) -> bool:
    acme.given(bills("DOOR,00417,Alder,1"))
    if trigger:
        acme.given(bills(), "--allow-removals")
    acme.given(SHIPPED)

    rivet.nodes.put_rules(rivet.name, rivet.nodes.command("rules", "standard").stdout + OWN_RULES)
    rivet.given(bills() | SHIPPED)
    line = {"fitted": [["DOOR", "00417", "acme"]]}
    rivet.nodes.write(rivet.name, line)
    rivet.nodes.write(rivet.name, remove=line)
    if not trigger:
        rivet.nodes.write(rivet.name, line)

    return all(
        [
            not member.run(files(notice=[notice("417", maker, "*")])) and '"00417"' in member.said
            for member, maker in ((acme, "Alder"), (rivet, "acme"))
        ]
    )


main(steps)
