"""What the cases about a revocation that reaches one copy share."""

from world import World, eventually


def await_tokens(w: World) -> None:
    w.need("n0", "n1")
    if not eventually(lambda: all(w.http(node, "x", "GET", "/tokens")[0] == 200 for node in ("n0", "n1")), 60):
        raise RuntimeError("a copy lacks the tokens")


def revoke_at_one_copy(w: World, is_primary_down: bool) -> dict[str, str]:
    """Starts both copies, and returns a loader's token that has been revoked. Both copies then run."""
    w.start("n0", "n1")
    await_tokens(w)
    w.rules("n0")
    token: dict[str, str] = eventually(lambda: w.token("n0", "feed", "loader"), 60)
    if is_primary_down:
        w.stop("n0")
    code, reply = w.http("n1" if is_primary_down else "n0", "x", "DELETE", f"/tokens/{token['id']}", timeout=60)
    if code != 200 and "is revoked" not in reply:
        raise RuntimeError(f"the revocation got {code} {reply}")
    if is_primary_down:
        w.start("n0")
    await_tokens(w)
    return token
