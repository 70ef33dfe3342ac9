"""B3038: an install that completes the tables for recalls does not save the lots' spellings, so a recall misses a lot.

A member has struck the table `declaration` and nothing else out of its standard rules, and has loaded its lots. It then installs
the whole standard rules again. One input of the lot SN-1 was written under `sn-1`, and has a notice.
With --control that row has the lot in capitals.
"""

from _ops import TRIGGER, Site, main, need


def case():
    with Site() as w:
        w.up()
        standard = w.cli("rules", "standard").stdout
        (w.top / "whole.dl").write_text(standard)
        (w.top / "less.dl").write_text(
            "".join(line for line in standard.splitlines(True) if not line.startswith(".decl declaration("))
        )
        w.at("x", "rules", "install", w.top / "less.dl")
        lot = "sn-1" if TRIGGER else "SN-1"
        w.load(
            "x",
            part="id\nPIN\nBAR\n",
            raw="part\nBAR\n",
            bom="assembly,part,supplier,quantity\nPIN,BAR,x,1\n",
            lot_input=f"part,lot,input,maker,input_lot\nPIN,{lot},BAR,x,H-2\nPIN,SN-1,BAR,x,H-1\n",
            notice="id,part,maker,lot,kind,day\nN-1,BAR,x,H-2,cracks,2026-12-20\n",
        )
        done = w.at("x", "rules", "install", w.top / "whole.dl", "--widen", "--discard-own-rules", must=False)
        print(done.stdout, done.stderr)
        if done.returncode:
            return f"the standard rules are refused: {done.stderr.strip()}"
        rows, verdict = w.form("x", "recalls", part="PIN", lot="SN-1")
        need(verdict["status"] == "complete", verdict)
        if [row["Status"] for row in rows] != ["affected"]:
            return f"the lot SN-1 has H-2 in it, but its complete recall has {[row['Status'] for row in rows]}, and {verdict['findings']} findings"


main(case)
