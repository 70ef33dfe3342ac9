"""B897: a write that waits behind a large upload is saved seconds after its token was revoked.

The upload is the owner's. The control sends the write just after the revocation, and not just before.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _access import CONTROL, conclude, must, new_token, send, small

with small(["acme"]) as cluster, ThreadPoolExecutor(2) as pool:
    cluster.put_rules("acme", ".decl big(k: text, n: int).\n.index big(n).\n.decl small(k: text).")
    cluster.write("acme", {"small": [["kept"]]})
    job = new_token(cluster, "acme", "job", "loader")

    csv = ("k,n\n" + "".join(f"key-{i:09},{i}\n" for i in range(2_500_000))).encode()
    upload = pool.submit(must, cluster, "acme", "POST", "/facts/big", csv, timeout=300)
    while not upload.done() and not any(
        each["phase"] == "saving" for each in must(cluster, "acme", "GET", "/load")["loads"]
    ):
        time.sleep(0.05)
    time.sleep(0.1)

    def remove():
        return pool.submit(
            send, cluster, "acme", "POST", "/facts", {"remove": {"small": [["kept"]]}}, token=job["token"], timeout=300
        )

    write = None if CONTROL else remove()
    time.sleep(0.2)
    must(cluster, "acme", "DELETE", "/tokens/" + job["id"])
    revoked = time.monotonic()
    status, _ = (write or remove()).result()
    seconds = time.monotonic() - revoked
    upload.result()
    if time.monotonic() - revoked < 1.5:
        raise RuntimeError("the upload was saved too soon to hold the write up")
    rows = cluster.query("acme", "?- small(K).", token="owner").rows
    conclude(
        "the request ends within a second of the revocation",
        f"HTTP {status} after {seconds:.1f} s, and `small` has {rows}",
        seconds < 1.5,
    )
