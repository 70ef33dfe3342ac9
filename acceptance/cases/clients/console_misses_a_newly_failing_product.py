"""A finding spreads to a product that passed in the last record. In the control it gets a finding of its own."""

from _browser import ask, certified, console
from _clients import CONTROL, conclude


def case():
    with console() as (cluster, page):
        cluster.write("acme", add=certified("DOOR") | {"bom": [["DOOR", "BAD", "smelt", 1]]})
        record = cluster.folder / "record.json"
        ask(cluster, "audit", "--all", "--record", record)
        cluster.write("acme", add={"bom": [["HOOK", "WORSE" if CONTROL else "BAD", "smelt", 1]]})
        page.sign_in(cluster, "acme")
        page.choose_file(record)
        changes = page.text("section.changes p", " since ")
        return f"HOOK now fails, and the console says: {changes}" if "The same findings" in changes else None


conclude(case)
