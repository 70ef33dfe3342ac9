"""Of three copies, only the primary is damaged, by one flipped bit. A replica that has missed a large upload is sent a checkpoint,
which meets that bit. The primary must be rebuilt from the other replica, and all three must get in step. The control flips no bit."""

import random
import time

from _copies import CONTROL, folder, in_step, kill, main, need, roles, started, status

RULES = ".decl archive(id: int, note: text).\n.decl lot(id: int, note: text).\n.export archive, lot.\n"


def upload(cluster, relation):
    noise = random.Random(relation)
    rows = "".join(f"{i},{noise.randbytes(100).hex()}\n" for i in range(60_000))
    return cluster.load_csv("acme", relation, f"id,note\n{rows}".encode())["version"]


def flip_a_bit(store):
    table = max(store.glob("*.sst"), key=lambda file: file.stat().st_size)
    with open(table, "r+b") as file:
        file.seek(table.stat().st_size // 2)
        byte = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 1]))


def case():
    with started(["acme"], 3, copies=3) as cluster:
        primary, absent = cluster.peers["acme"]["primary"], cluster.peers["acme"]["second_replica"]
        need(in_step(cluster, "acme"), "the copies did not meet")
        cluster.put_rules("acme", RULES)
        upload(cluster, "archive")
        kill(cluster, absent)
        upload(cluster, "lot")
        time.sleep(25)  # until no merge or hash index file will read the tables again
        if not CONTROL:
            flip_a_bit(folder(cluster, primary, "acme") / "db")
        cluster.start_node(absent)
        if in_step(cluster, "acme", 45):
            return []
        states = {role: status(cluster, "acme", role) for role in roles(cluster, "acme")}
        need("can't be read" in str(states), f"the copies are out of step for another reason: {states}")
        tries = (cluster.node_folder(primary) / "node.log").read_text().count("sending a checkpoint")
        return [
            f"after 45 s and {tries} checkpoints, the damaged primary is {states['primary']['state']}, and the second replica is "
            f"{states['second_replica']['state']}: {states['second_replica']['reason']}"
        ]


main(case)
