"""A loader's token reads a whole private relation through dry runs, and leaves no trace. Control: it asks a query."""

import json

from _writes import main, need


def case(acme, trigger):
    """a loader is shown no private row that it did not send."""
    acme.add_rules(".decl price(part: text, cents: int).")
    acme.nodes.write("acme", {"price": [[f"P{number}", 7001 + 13 * number] for number in range(95)]})
    made = acme.http("POST", "/tokens", json.dumps({"name": "nightly", "role": "loader"}))
    need(made, "no token was made")
    if not trigger:
        return acme.http("POST", "/query", json.dumps({"query": "?- price(Part, Cents)."}), token=made["token"]) is None
    known = []
    while len(known) < 95:
        text = "part,cents\n" + "".join(f"{part},{cents}\n" for part, cents in known)
        reply = acme.http("PUT", "/facts/price?dry_run=true", text, "text/csv", token=made["token"])
        if not (shown := reply and reply["relations"]["price"].get("sample_removed")):
            break
        known += shown
    print(f"got: {len(known)} of the 95 private rows")
    acme.command("disclosures")
    return not known


main(case)
