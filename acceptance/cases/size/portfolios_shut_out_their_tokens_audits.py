"""While four large portfolios run, nearly all small audits of the same token get 429, though portfolios are to give way to them.

In the control, the audits have a token of their own.
"""

import json
import time

from _portfolio import fill
from _size import CONTROL, ask, conclude, connect, load, one_core_nodes, together

PORTFOLIOS = 4


def new_token(cluster):
    connection = connect(cluster, "acme")
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + cluster.peers["acme"]["owner_token"]}
    connection.request("POST", "/v1/peers/acme/tokens", json.dumps({"name": "second", "role": "auditor"}), headers)
    return json.load(connection.getresponse())["token"]


with one_core_nodes(["acme", "beta", "mill"], 4, "512m", "--twins=0:1,2:3") as cluster:
    fill(cluster, 1_000_000)
    load(cluster, "acme", part=[["SPARE"]], bom=[["SPARE", "K-0000001", "mill", 1]])
    token, ended, audits = new_token(cluster) if CONTROL else None, [], []

    def portfolio(delay):
        time.sleep(delay)
        ended.append(ask(cluster, "acme", "portfolio", 200))

    def audit():
        time.sleep(5)
        while len(ended) < PORTFOLIOS:
            audits.append(ask(cluster, "acme", "upstream", 10, token=token, part="SPARE"))
            time.sleep(0.5)

    together(*[lambda i=i: portfolio(i / 2) for i in range(PORTFOLIOS)], audit)
print("portfolios:", *ended, sep="\n  ")
failed = [each for each in audits if not each.is_complete]
print(f"{len(failed)} of {len(audits)} audits were not served")
conclude(
    "at least nine in ten of the audits are served",
    len(failed) > len(audits) / 10 and f"{len(failed)} of {len(audits)} gave, for example, {failed[len(failed) // 2]}",
)
