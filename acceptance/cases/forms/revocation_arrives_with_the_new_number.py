"""A new number takes a revoked part's place and its very certificate, with no `--allow-withdrawals`, and passes (P158).

At acme the revocation arrives in the same sync. At forge it is stored, and the certificate's standard has its other name.
With --control, the revocation is stored before, and the standard keeps its name. Both syncs must then be refused.
"""

from _audits import CONTROL, conclude, form, members
from common import peerlog


def sync(cluster, peer, pin, is_revoked, standard="AS9100", must=True):
    tables = {
        "part": f"id\nDOOR\n{pin}\n",
        "raw": f"part\n{pin}\n",
        "bom": f"assembly,part,supplier,quantity\nDOOR,{pin},{peer},1\n",
        "certificate": "part,standard,expires,issued\nDOOR,AS9100,2099-01-01,2020-01-01\n"
        f"{pin},{standard},2098-03-04,2021-05-06\n",
        "revoked": "part,standard,day\n" + ("PIN,AS9100,2026-06-01\n" if is_revoked else ""),
    }
    for name, text in tables.items():
        (cluster.folder / f"{name}.csv").write_text(text)
    files = [cluster.folder / f"{name}.csv" for name in tables]
    return peerlog("sync", *files, "--cluster", cluster.folder, "--at", peer, must=must)


def case():
    wrong = []
    with members("acme", "forge") as cluster:
        for peer, was_revoked, standard in (
            ("acme", CONTROL, "AS9100"),
            ("forge", True, "AS9100" if CONTROL else "EN 9100"),
        ):
            sync(cluster, peer, "PIN", was_revoked)
            done = sync(cluster, peer, "700123", True, standard, must=False)
            if done.returncode:
                assert "--allow-withdrawals" in done.stderr, done.stderr
            elif form(cluster, peer, "upstream", part="DOOR")["findings"] == 0:
                wrong.append(f"{peer}: the sync is taken, and DOOR passes on the revoked certificate {done.stderr}")
    return wrong


conclude(case)
