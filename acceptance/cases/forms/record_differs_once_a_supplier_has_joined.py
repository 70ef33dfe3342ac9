"""An audit passes, and is recorded. A non-member supplier then joins. The same versions now give another complete answer.

No peer is written in between. In the control, the newcomer has another name.
"""

import json

from _audits import CONTROL, FOREVER, ask, certificates, conclude, each, members
from cluster import Refused
from common import eventually, peerlog


def admit(cluster, name):
    """The newcomer's nodes need not run for this."""
    folder = cluster.folder
    for number, node in enumerate(("new-a", "new-b")):
        peerlog(
            "member",
            "request",
            folder / node,
            "--name",
            node,
            "--host",
            "127.0.0.1",
            "--port",
            31900 + 10 * number,
            "--peers",
            name,
        )
    requests = [folder / node / "request.pem" for node in ("new-a", "new-b")]
    peerlog("owner", "place", folder / "new-owner", name, "--primary", requests[0], "--replica", requests[1])
    peerlog(
        "authority", "admit", folder / "authority", *requests, folder / "new-owner" / "placement.txt", "--shared-host"
    )
    peerlog("member", "install", cluster.node_folder("n0"), folder / "authority" / "directory.txt")
    if not eventually(lambda: name in json.dumps(cluster.call("acme", "GET", "/members")), 60):
        raise RuntimeError("the node has not heard of the newcomer")


def repeating(request, verdict):
    return request | {"as_of": verdict["versions"]} | {k: verdict[k] for k in ("epochs", "admitted") if k in verdict}


def case():
    with members("acme", "forge") as cluster:
        cluster.write(
            "acme",
            {
                "part": each("WING"),
                "certificate": certificates("WING"),
                "bom": [["WING", "BOLT", "boltco", 4]],
                "raw": each("BOLT"),
                "outside": each("boltco"),
                "site_certificate": [["boltco", "AS9100", "1", "Skycert", "2020-01-01", FOREVER]],
            },
        )
        record, at = cluster.folder / "record.json", ["--cluster", cluster.folder, "--at", "acme"]
        peerlog("audit", "WING", "--record", record, *at)
        peerlog("verify", record, *at)
        request = {"form": "upstream", "parameters": {"part": "WING"}}
        first = ask(cluster, "acme", request)
        admit(cluster, "nutco" if CONTROL else "boltco")
        again = ask(cluster, "acme", repeating(request, first))
        verified = peerlog("verify", record, *at, must=False)
        wrong = []
        if again["status"] == "complete" and sorted(map(str, again["cells"])) != sorted(map(str, first["cells"])):
            wrong.append(
                f"at {again['versions']} the audit had {first['findings']} findings, and now has {again['findings']}: {again['cells'][0]}"
            )
        if verified.returncode == 5:
            wrong.append(f"verify calls the honest record false: {verified.stdout} {verified.stderr}")
        # An audit from after the joining has the same versions of its peers, and must be repeatable too.
        later = ask(cluster, "acme", request)
        repeated = ask(cluster, "acme", repeating(request, later))
        if [later["findings"], repeated["findings"]] != [0 if CONTROL else 1] * 2:
            wrong.append(
                f"after the joining the audit has {later['findings']} findings, and its repetition {repeated['findings']}"
            )
        # The versions alone never unmake a member, and no node signs for members of the asker's choice.
        if ask(cluster, "acme", request | {"as_of": first["versions"]})["findings"] != later["findings"]:
            wrong.append("the versions alone make the newcomer a non-member")
        if "admitted" in first:
            earlier = repeating(request, first)
            for more in ({"sign": True}, {"as_of": {}, "epochs": {}}, {"admitted": later["admitted"] + 1}):
                try:
                    ask(cluster, "acme", earlier | more)
                    wrong.append(f"`admitted` is taken with {more}")
                except Refused as refusal:
                    wrong += [str(refusal)] * ("admitted" not in refusal.error["message"])
        if not CONTROL and "members have joined since" not in verified.stdout:
            wrong.append(f"verify does not tell of the newcomer: {verified.stdout}")
        peerlog("audit", "WING", "--record", cluster.folder / "later.json", *at, must=False)
        cluster.down()
        cluster.up()
        for each_record in (record, cluster.folder / "later.json"):
            if (checked := peerlog("verify", each_record, *at, must=False)).returncode:
                wrong.append(f"after a restart, {each_record.name} is not verified: {checked.stdout} {checked.stderr}")
        return wrong


conclude(case)
