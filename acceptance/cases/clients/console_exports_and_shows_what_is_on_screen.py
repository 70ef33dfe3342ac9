"""The console exports just the rows of a filter, keeps a recall's statuses and a screen's table in sight, and leads
from a product's result to its audit."""

from _browser import certified, console, revoke_ore, shown
from _clients import conclude

CATCH_DOWNLOAD = """
URL.createObjectURL = blob => { blob.text().then(text => window.saved = text); return '#' };
HTMLAnchorElement.prototype.click = () => {}
"""
CUSTOMERS = ["Northern Air and Freight Company Limited", "Southern Air and Freight Company Limited"]


def case() -> str | None:
    with console() as (cluster, page):
        notice = ["NOTICE-2020-000001", "ORE", "smelt", "HEAT-000000001", "sulphur inclusions", "2020-01-01"]
        values = [["ORE", "smelt", "svhc", f"substance with the number {n}", "2099-01-01", "D-1"] for n in range(150)]
        cluster.write("smelt", add={"notice": [notice], "declaration": values})
        shipments = [["HOOK", f"SERIAL-00000{n}", name, "2020-01-01"] for n, name in enumerate(CUSTOMERS)]
        restricted = [["svhc", "substance with the number 1", "REACH"]]
        cluster.write("acme", add=certified("HOOK") | {"shipment": shipments, "restricted": restricted})
        revoke_ore(cluster)
        wrong = []
        page.resize(1280, 860)

        page.sign_in(cluster, "acme", "&ask=recalls")
        page.verdict()
        status = shown(".grid .body [role=gridcell]", "possibly affected")
        edge = f"{shown('.grid')}.getBoundingClientRect().right"
        wrong += ["the status is cut off"] * page.wait(f"[{status}.getBoundingClientRect().right > {edge} + 1]")[0]
        page.type("input[type=search]", "northern")
        page.run(f"{shown('input[type=search]')}.dispatchEvent(new Event('input'))")
        page.run(CATCH_DOWNLOAD)
        page.click(".verdict .actions button", "Export CSV")
        saved = page.wait("window.saved")
        wrong += ["the export has another customer"] * ("Southern" in saved)
        wrong += ["the export does not say that it is filtered"] * ("FILTERED" not in saved or "Northern" not in saved)

        page.sign_in(cluster, "acme", "&ask=screen&topic=svhc")
        page.text("section.verdict", "number 149")
        wrong += ["the values hide the table"] * (page.run(f"{shown('section.verdict')}.offsetHeight") > 250)

        page.sign_in(cluster, "acme", "&ask=products")
        page.verdict()
        page.click(".grid .body .row", "HOOK")
        wrong += ["a product's row does not lead to its audit"] * (
            "ask=upstream&part=HOOK" not in page.run("location.hash")
        )
        return "; ".join(wrong) or None


conclude(case)
