"""`rules upgrade` runs while a bill with units is on its way. The lines are saved with no units. Control: the upgrade comes first."""

from pathlib import Path

from _writes import main, need, site
from common import eventually

BILL = "assembly,part,supplier,quantity,unit\nHINGE,GLUE,acme,500,g\n"


def case(acme, trigger):
    """a refusal, or no total. 2 tubes and 500 g of glue are not 502."""
    need(
        acme.command("rules", "install", Path("client/src/main/resources/org/peerlog/client/standard-0.2.0.dl")),
        "the rules were refused",
    )
    acme.given(
        part=["DOOR", "HINGE", "GLUE"],
        raw=["GLUE"],
        site_certificate=[site("acme")],
        bom=["DOOR,GLUE,acme,2", "DOOR,HINGE,acme,1", "HINGE,LATCH,rivet-co,1"],
    )

    def upgrade():
        need(acme.command("rules", "upgrade"), "the upgrade was refused")

    def body():
        yield f'--edge\r\nContent-Disposition: form-data; name="file"; filename="bom.csv"\r\n\r\n{BILL}'.encode()
        if trigger:
            need(eventually(lambda: acme.nodes.call("acme", "GET", "/load")["loads"], 10), "the upload did not begin")
            upgrade()
        yield b"\r\n--edge--\r\n"

    if not trigger:
        upgrade()
    acme.http("POST", "/files?mode=load", body(), "multipart/form-data; boundary=edge")
    return acme.total("DOOR", "GLUE") != 502


main(case)
