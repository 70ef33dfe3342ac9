"""A list of restricted values is refused for one name such as "BYD Co., Ltd", and the advice makes a screen pass (P246, P248).

With --control, the names are written without their commas.
"""

from _forms import CONTROL, form, member, run, standard_rules
from cluster import Refused, running

NAMES = ["ABC Technology Co., Ltd", "BYD Co., Ltd", "Wuxi Metals, Corp", "Lead, isooctanoate lead salt"]


def case():
    names = [name.replace(",", "") for name in NAMES] if CONTROL else NAMES
    wrong = []
    with running(["acme", "forge"], 2, "-Xmx192m") as cluster:
        standard = standard_rules()
        own = [["*", "acme", "company", "Acme", "2099-12-31", "D-1"]]
        member(cluster, "acme", standard, [("DOOR", "PIN", "forge")], product=[["DOOR"]], declaration=own)
        member(cluster, "forge", standard, raw=["PIN"])
        # As if it had been stored under 0.4.0.
        declared = f'part,maker,topic,value,until,document\nPIN,forge,company,"{names[0]}",2099-12-31,D-2\n'
        cluster.call("forge", "POST", "/facts/declaration?skip_check=names", declared.encode(), "text/csv")
        for name in names:
            try:
                cluster.write("acme", {"restricted": [["company", name, "sanctions"]]})
            except Refused as refusal:
                wrong.append(refusal.error["message"])
                if "give each a row of its own" in refusal.error["message"]:
                    cluster.write(
                        "acme", {"restricted": [["company", piece, "sanctions"] for piece in name.split(", ")]}
                    )
        verdict = form(cluster, "acme", "screen", topic="company")[1]
        assert verdict["status"] == "complete", verdict
        if not verdict["findings"]:
            wrong.append(f"with that advice taken, the screen passes, though PIN is from {names[0]}")
    return wrong


run(case)
