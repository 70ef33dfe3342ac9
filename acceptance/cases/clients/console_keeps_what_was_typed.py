"""The console keeps a written query and the chosen product across a reload and an upload, until its user signs out."""

from _browser import Tab, ask, certified, console
from _clients import conclude
from cluster import Cluster

EDITOR = "[...document.querySelectorAll('.CodeMirror')].find(each => each.checkVisibility()).CodeMirror"


def reload(page: Tab) -> None:
    page.run("window.isStale = true")
    page.send("Page.reload")
    page.wait("!window.isStale && !!document.querySelector('main .view')")


def upload(cluster: Cluster, page: Tab, part: str) -> None:
    (file := cluster.folder / "raw.csv").write_text(f"part\n{part}\n")
    page.click("nav a", "Upload")
    page.choose_file(file)
    page.click("button", "Dry run")
    page.click("button:enabled", "Save")


def case() -> str | None:
    with console() as (cluster, page):
        cluster.write("acme", add=certified("LATCH", "PIN") | {"bom": [["LATCH", "ORE", "smelt", 1]]})
        lost = []
        page.sign_in(cluster, "acme")
        page.click(".grid .body .row", "LATCH")
        reload(page)
        lost += ["the product"] * (page.text(".parts h2") != "LATCH")

        page.click("nav a", "Ask")
        page.click(".choices button", "Write a query")
        page.run(f"{EDITOR}.setValue('?- raw(P).')")
        page.click("form.question button.primary")
        page.run(f"{EDITOR}.setValue('?- part(Edited).')")
        ask(cluster, "query", '?- status("HOOK", S).', "--record", cluster.folder / "record.json")
        page.click("nav a", "Compare")
        page.choose_file(cluster.folder / "record.json")
        page.click("button:enabled", "Ask it again now")
        page.text("main", "The rows are the same")
        cluster.write("acme", add={"revoked": [["HOOK", "AS9100", "2020-01-01"]]})
        upload(cluster, page, "PIN")
        page.click("nav a", "Compare")
        lost += ["the change in Compare"] * ("The rows are the same" in page.text(".view .answer"))
        page.click("nav a", "Ask")
        page.verdict()
        lost += ["the edits"] * ("Edited" not in page.run(f"{EDITOR}.getValue()"))
        reload(page)
        page.click(".choices button", "Write a query")
        lost += ["the query"] * ("Edited" not in page.run(f"{EDITOR}.getValue()"))

        page.click("button", "Sign out")
        if "Edited" in page.run("JSON.stringify([sessionStorage, localStorage])"):
            return "the query outlasts a sign-out"
        return f"it lost {lost}" if lost else None


conclude(case)
