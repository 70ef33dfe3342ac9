"""Two hundred clients each add single facts to an idle peer. Most get 429."""

from concurrent.futures import ThreadPoolExecutor

import cluster
from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """Every write is saved."""
    acme.given(part=["DOOR"])

    def is_saved(number: int) -> bool:
        try:
            acme.nodes.write("acme", add={"part": [[f"P{number}"]]})
        except cluster.Refused as refusal:
            if refusal.status != 429:
                raise
            return False
        return True

    with ThreadPoolExecutor(200 if trigger else 4) as pool:
        saved = sum(pool.map(is_saved, range(600)))
    stored = len(acme.nodes.query("acme", "?- part(P).", token="owner").rows) - 1
    print(f"got: {saved} of 600 were acknowledged, and {stored} are stored")
    return saved == stored == 600


if __name__ == "__main__":
    main(case)
