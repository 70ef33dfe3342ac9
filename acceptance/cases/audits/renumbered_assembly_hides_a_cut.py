"""A file breaks off in line 3 of 16, on the night that KIT becomes KIT-B. Control: it stays KIT."""

from _week import HEADERS, Week, main, site


def bills(kit: str) -> list[str]:
    return [f"DOOR,{kit},acme,1", *(f"{kit},N{i:02},Alder,12" for i in range(14)), f"{kit},SEAL,Birch,1"]


def case(w: Week, trigger: bool) -> bool:
    """DOOR still fails."""
    sites = [site("acme"), site("Alder")]
    w.sync("acme", part=["DOOR", "KIT"], outside=["Alder", "Birch"], site_certificate=sites, bom=bills("KIT"))
    kit = "KIT-B" if trigger else "KIT"
    cut = "\n".join([HEADERS["bom"], *bills(kit)[:3]])[:-1]
    w.run("acme", "sync", w.file("part.csv", f"id\nDOOR\n{kit}\n"), w.file("bom.csv", cut))
    return w.audit("DOOR") == 6


main(case)
