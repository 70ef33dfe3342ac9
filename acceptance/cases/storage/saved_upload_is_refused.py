"""A member uploads ten files of 7 MB at once, each to a relation of its own. Some get 429, which is right if they
change nothing. But one that got 429 has been saved. The control sends them in turn."""

import threading

from _copies import CONTROL, Refused, in_step, main, need, started, status
from common import random_text

RELATIONS = [f"r{i}" for i in range(10)]
ROWS = 7000


def case():
    with started(["acme"], 2) as cluster:
        need(in_step(cluster, "acme"), "the copies do not serve")
        version = cluster.put_rules(
            "acme", " ".join(f".decl {name}(night: int, id: int, note: text)." for name in RELATIONS)
        )
        for night in range(4):
            file = ("night,id,note\n" + "".join(f"{night},{i},{random_text(1000)}\n" for i in range(ROWS))).encode()
            replies = {}

            def upload(names, file=file, replies=replies):
                for name in names:
                    try:
                        cluster.load_csv("acme", name, file)
                        replies[name] = (200, "")
                    except Refused as refusal:
                        replies[name] = (refusal.status, refusal.body.strip())

            threads = [
                threading.Thread(target=upload, args=[names]) for names in ([RELATIONS] if CONTROL else zip(RELATIONS))
            ]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            expected = version + sum(code == 200 for code, _ in replies.values())
            version = status(cluster, "acme")["version"]
            print(
                f"replies: {sorted(code for code, _ in replies.values())}; expected version {expected}, got {version}"
            )
            findings = [
                f"the upload to {name} was saved, and got {code} {body}"
                for name, (code, body) in replies.items()
                if 400 <= code < 500 and cluster.query("acme", f"?- {name}({night}, 0, _).", token="owner").rows
            ]
            if findings:
                return findings
    return []


main(case)
