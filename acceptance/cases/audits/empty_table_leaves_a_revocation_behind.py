"""The table of parts loses its last line, or renumbers a part in no bill. Control: revoked.csv is synced too."""

from _week import Week, day, main, site


def night(w: Week, peer: str, table: str, must: bool, **tables: list[str]) -> None:
    w.file("makers.csv", f"part,supplier,maker_part\n{table}")
    w.sync(peer, "--map", w.file("erp.conf", 'parts.file = "makers.csv"'), must=must, **tables)


def case(w: Week, trigger: bool) -> bool:
    """neither DOOR nor A-77 passes."""
    revoked = [f"500130,AS9100,{day(-5)}"]
    exits = []
    for peer, audited, tables, first, second in [
        ("acme", "DOOR", {"part": ["DOOR"], "bom": ["DOOR,500130,Alder,1"]}, "500130,Alder,A-77\n", ""),
        ("smelt", "A-77", {"part": ["500130"], "raw": ["500130"]}, "", "500130,self,A-77\n"),
    ]:
        sites = [site(peer), site("Alder")]
        night(w, peer, first, True, outside=["Alder"], site_certificate=sites, revoked=revoked, **tables)
        night(w, peer, second, False, **tables, **({} if trigger else {"revoked": revoked}))
        exits.append(w.audit(audited, peer=peer))
    return exits == [6, 6]


main(case)
