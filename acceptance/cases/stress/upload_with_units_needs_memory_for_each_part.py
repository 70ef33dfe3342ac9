"""A bill with a column of units is refused for its size. The control is the same file without that column."""

from _stress import CONTROL, conclude, load, send
from cluster import running

column, unit = ("", "") if CONTROL else (",unit", ",EA")


def body():
    yield f'--XX\r\nContent-Disposition: form-data; name="file"; filename="bom.csv"\r\n\r\nassembly,part,supplier,quantity{column}\n'.encode()
    for assembly in range(16_000):
        yield "".join(f"A{assembly},P{assembly}-{i},beta,1{unit}\n" for i in range(100)).encode()
    yield b"\r\n--XX--\r\n"


with running(["acme", "beta"], 2, "-Xmx256m") as cluster:
    load(cluster, "acme", part=([f"A{i}"] for i in range(16_000)))
    status, reply = send(
        cluster, "acme", "POST", "/files?mode=sync", body(), "multipart/form-data; boundary=XX", timeout=300
    )
    print("the upload gave", status, reply[:200])
conclude("200, since an upload's memory does not grow with its rows", status != 200 and f"it gave {status}")
