"""The table of parts renumbers a revoked part, in a command without revoked.csv. Control: with it."""

from _week import Week, day, main, site


def night(w: Week, peer: str, table: str, **tables: list[str]) -> None:
    w.file("makers.csv", f"part,supplier,maker_part\n{table}\n")
    w.sync(peer, "--map", w.file("erp.conf", 'parts.file = "makers.csv"'), must=False, **tables)


def case(w: Week, trigger: bool) -> bool:
    """DOOR passes at none of the three members."""
    revoked = [f"500130,AS9100,{day(-5)}"]
    exits = []
    for peer, lines, first, second in [
        ("acme", ["DOOR,500130,acme,1"], "", "500130,self,A-77"),  # Its own part.
        ("rivet-co", ["DOOR,500130,Alder,1"], "500130,Alder,A-77", "500130,Alder,B-12"),  # A corrected number.
        ("smelt", ["DOOR,500130,Alder,1", "WING,500130,Birch,1"], "", "500130,Alder,A-77"),  # One of two sources.
    ]:
        tables = {"part": ["DOOR", "WING", "500130"], "raw": ["500130"], "bom": lines}
        sites = [site(peer), site("Alder"), site("Birch")]
        night(w, peer, first, outside=["Alder", "Birch"], site_certificate=sites, revoked=revoked, **tables)
        night(w, peer, second, **tables, **({} if trigger else {"revoked": revoked}))
        exits.append(w.audit("DOOR", peer=peer))
    return exits == [6, 6, 6]


main(case)
