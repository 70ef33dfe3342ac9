"""Back and Forward ask each written query again, also after a reload, and leave a draft in the editor."""

import time

from _browser import Tab, console
from _clients import conclude

EDITOR = "[...document.querySelectorAll('.CodeMirror')].find(each => each.checkVisibility()).CodeMirror"


def write(page: Tab, query: str) -> None:
    page.click(".choices button", "Write a query")
    page.run(f"{EDITOR}.setValue('{query}')")


def ask(page: Tab) -> None:
    page.click("form.question button.primary")
    page.verdict()


def go(page: Tab, steps: int) -> str:
    """Returns the answer there."""
    page.run(f"history.go({steps})")
    time.sleep(1)
    page.verdict()
    return page.text(".view .answer")


def case() -> str | None:
    with console() as (cluster, page):
        page.sign_in(cluster, "acme", "&ask=upstream&part=HOOK")
        page.verdict()
        for name in ("First", "Second"):
            write(page, f"?- part({name}).")
            ask(page)
        page.run("window.isStale = true")
        page.send("Page.reload")
        page.wait("!window.isStale && !!document.querySelector('.choices button')")
        lost = []
        for steps, wanted in [(-2, "Status"), (1, "First"), (1, "Second")]:
            lost += [wanted] * (wanted not in go(page, steps))

        write(page, "?- part(Draft).")
        page.click(".choices button")
        page.type("form.question input", "HOOK")
        ask(page)
        lost += ["the query before"] * ("Second" not in go(page, -1))
        lost += ["the draft"] * ("Draft" not in page.run(f"{EDITOR}.getValue()"))
        return f"it lost {lost}" if lost else None


conclude(case)
