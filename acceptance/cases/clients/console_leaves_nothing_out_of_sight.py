"""The console shows accepted rows beside findings, each product's result, and how many members are missing. It exports the table that it shows."""

from _browser import certified, console, revoke_ore, shown
from _clients import conclude

LONG = "HOOK-" + "WITH-A-VERY-LONG-NAME-" * 3
CATCH_DOWNLOAD = (
    "URL.createObjectURL = blob => { blob.text().then(text => window.saved = text); return '#view=portfolio' }"
)


def case() -> str | None:
    with console() as (cluster, page):
        bought = {"outside": [["Stickwell"]], "waiver": [["TAPE", "acme", "checked", "Dana", "2099-01-01"]]}
        cluster.write(
            "acme",
            add=certified(LONG) | bought | {"bom": [[LONG, "ORE", "smelt", 1], ["HOOK", "TAPE", "Stickwell", 1]]},
        )
        revoke_ore(cluster)
        hidden = []
        page.sign_in(cluster, "acme")
        page.text(".grid .body .row", LONG)
        hidden += ["the results"] * page.run(f"{shown('.grid')}.scrollWidth > {shown('.grid')}.clientWidth + 1")
        page.run(CATCH_DOWNLOAD + "; HTMLAnchorElement.prototype.click = () => {}")
        page.click(".verdict .actions button", "Export")
        hidden += ["the table of products"] * ("HOOK,failed" not in page.wait("window.saved"))

        page.sign_in(cluster, "acme", "&ask=upstream&part=HOOK")
        page.text("section.verdict.alert", "HOOK")
        hidden += ["the accepted row"] * ("1 accepted" not in page.verdict()[1])

        cluster.write("acme", add={"bom": [["HOOK", "NUT", f"stranger-{number}", 1] for number in range(5)]})
        page.click(".verdict .actions button", "Ask again")
        hidden += ["some missing members"] * ("Missing peers: 5" not in page.text("section.verdict.warning"))
        return f"out of sight: {hidden}" if hidden else None


conclude(case)
