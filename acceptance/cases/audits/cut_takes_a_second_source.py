"""A file breaks off before a part's second source, as it gains a new one. Control: it gains none."""

from _week import HEADERS, Week, main, need, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    lines = ["DOOR,BOLT,Alder,1", "DOOR,BOLT,Spruce,1"]
    sites = [site("acme"), site("Alder"), site("Birch")]
    w.sync("acme", part=["DOOR", "BOLT"], outside=["Alder", "Birch", "Spruce"], bom=lines, site_certificate=sites)
    need(w.audit("DOOR") == 6, "DOOR has no finding")
    text = f"{HEADERS['bom']}\n{lines[0]}" + ("\nDOOR,BOLT,Birch,1" if trigger else "")
    return "cut short" in w.run("acme", "sync", w.file("bom.csv", text)).stderr and w.audit("DOOR") == 6


main(case)
