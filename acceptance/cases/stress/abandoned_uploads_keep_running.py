"""Uploads of 108 kB go on computing long after their senders have hung up. The control's mapping names ten columns."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from _stress import CONTROL, conclude, cpu_seconds, load, send, token
from cluster import running

COLUMNS = 10_000
table = "id," + ",".join(f"c{i}" for i in range(COLUMNS)) + "\nB" + "," * COLUMNS + "\n"
mapping = "part.skip {\n" + "".join(f"c{i}=x\n" for i in range(10 if CONTROL else 5_000)) + "}\n"
body = (
    "".join(
        f'--XX\r\nContent-Disposition: form-data; name="{role}"; filename="{name}"\r\n\r\n{text}\r\n'
        for role, name, text in [("map", "erp.conf", mapping), ("file", "part.csv", table)]
    )
    + "--XX--\r\n"
)

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    load(cluster, "acme", part=[["A"]])
    loader, pid = token(cluster, "acme", "loader"), cluster.pid(cluster.peers["acme"]["primary"])
    with ThreadPoolExecutor(6) as pool:
        for _ in range(6):
            pool.submit(
                send,
                cluster,
                "acme",
                "POST",
                "/files?mode=load",
                body.encode(),
                "multipart/form-data; boundary=XX",
                loader,
                4,
            )
    before = cpu_seconds(pid)
    time.sleep(15)
    left = len(json.loads(send(cluster, "acme", "GET", "/load")[1])["loads"])
    print(
        f"15 s after the senders left, {left} uploads are under way, and the node has used {cpu_seconds(pid) - before:.0f} s of CPU"
    )
conclude("an upload ends when its sender hangs up", left and f"{left} of 6 still run")
