"""Sends requests to the nodes that hold one peer, and chooses among them."""

import ipaddress
import random
import ssl
import time
from collections.abc import Callable
from functools import partial
from typing import Any
from urllib.parse import quote, urlsplit

import httpx

from . import _tokens
from ._connections import BrokenOffError, Connections
from ._errors import BusyError, RefusedError, UnavailableError
from ._values import encode, parse

# A node owes its verdict a second after the deadline. The rest is for the network.
GRACE_SECONDS = 5.0
PROBE_SECONDS = 2.0
CONNECT_SECONDS = 10.0
LONGEST_SILENCE_SECONDS = 30.0
NO_COPY = "this node has no copy of that peer"


def node_address(url: str) -> str:
    """Without any path. It refuses an address at which a token could be overheard."""
    parts = urlsplit(url.strip())
    if not parts.hostname or not (parts.scheme == "https" or (parts.scheme == "http" and is_loopback(parts.hostname))):
        raise ValueError(f"{url} is no address for a node; use https://HOST:PORT, or http:// for loopback")
    return f"{parts.scheme}://{parts.netloc}"


def is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


class Copies:
    """Invariant: the whole token is sent only with a change, and only to its maker or the signed primary."""

    def __init__(self, urls: list[str], peer: str, token: str, trust: ssl.SSLContext, busy_wait: float) -> None:
        self.peer = peer
        self._nodes = [node_address(url) for url in urls]
        self._token = token
        self._busy_wait = busy_wait
        self._connections = Connections(trust)

    def close(self) -> None:
        self._connections.close()

    def ask(self, question: dict[str, Any], deadline: float) -> Any:
        """After a 429 a query is asked again, with the time that is left of its deadline."""
        start, left, refusal = time.monotonic(), deadline, None
        while True:
            try:
                reply = self._read("/query", question, left)
            except BusyError as busy:
                waited = time.monotonic() - start
                pause = backoff(busy, waited, deadline)
                left, refusal = deadline - waited - pause, busy
                if left <= deadline / 16 or waited + pause > self._busy_wait:
                    raise
                time.sleep(pause)
                continue
            if refusal and left < deadline / 4 and any(each["reason"] == "deadline" for each in reply["missing"]):
                raise refusal  # Load has taken the time, so the verdict must not call the query too big.
            return reply

    def read(self, path: str) -> Any:
        return self._patiently(partial(self._read, path, None, 30))

    def _patiently(self, send: Callable[[], Any]) -> Any:
        """A 429 has changed nothing, so even a write is sent again after it."""
        start = time.monotonic()
        while True:
            try:
                return send()
            except BusyError as busy:
                waited = time.monotonic() - start
                if waited + (pause := backoff(busy, waited, self._busy_wait)) > self._busy_wait:
                    raise
                time.sleep(pause)

    def _read(self, path: str, question: dict[str, Any] | None, allowed: float) -> Any:
        """The whole reply of one copy. The one that answered last is asked first, and one that seems dead last.

        A question has one deadline, so a later copy is given the time that is left.
        """
        method, token = "GET" if question is None else "POST", _tokens.read_only(self._token)
        ends_at, left = time.monotonic() + allowed, allowed
        turns = [(node, len(self._nodes) > 1) for node in self._nodes]
        problems: list[str] = []
        while turns and (question is None or not problems or left >= 0.001):
            node, is_probed = turns.pop(0)
            if is_probed and not self._responds(node):
                turns.append((node, False))
                continue
            gives_up = partial(self._should_leave, node, [other for other, _ in turns])
            body = None if question is None else encode(question | {"deadline_ms": round(left * 1000)})
            timeout = allowed if question is None else left + GRACE_SECONDS
            try:
                reply = self._send(method, node, path, token, timeout, gives_up, content=body)
            except UnavailableError as problem:
                left = ends_at - time.monotonic()
                problems.append(str(problem))
                if is_probed and isinstance(problem.__cause__, BrokenOffError):
                    turns.append((node, False))  # It may be only paused, and the others unable to serve.
                continue
            self._nodes = sorted(self._nodes, key=node.__ne__)
            return reply
        raise UnavailableError("; ".join(problems))

    def write(self, path: str, timeout: float, **body: Any) -> Any:
        """A write may rightly take hours, so it is awaited for as long as its node answers probes."""
        node, heard_at = self._patiently(self._primary), time.monotonic()

        def is_gone() -> bool:
            nonlocal heard_at
            if self._responds(node):
                heard_at = time.monotonic()
            return time.monotonic() - heard_at > LONGEST_SILENCE_SECONDS

        return self._patiently(partial(self._send, "POST", node, path, self._token, timeout, is_gone, **body))

    def _primary(self) -> str:
        token, problems = _tokens.read_only(self._token), []
        for node in self._nodes:
            try:
                knows_token = token == self._token or _tokens.was_made_at(self._token, node)
                if knows_token and self._send("GET", node, "/status", token, CONNECT_SECONDS)["role"] == "primary":
                    return node
                placement = self._send("GET", node, "/placement", token, CONNECT_SECONDS)["placement"]
                if named := _tokens.signed_primary(placement, self.peer, self._token):
                    return node_address(named)
                problems.append(f"{node}: no signature of this token's owner shows which node is the primary")
            except UnavailableError as problem:
                problems.append(str(problem))
        raise UnavailableError("nothing was sent. " + "; ".join(problems))

    def _should_leave(self, node: str, others: list[str]) -> bool:
        """With nowhere else to go, even a node that seems dead is the best hope."""
        return bool(others) and not self._responds(node) and any(map(self._responds, others))

    def _responds(self, node: str) -> bool:
        try:
            return not self._connections.request("GET", node, "/healthz", timeout=PROBE_SECONDS).is_server_error
        except httpx.HTTPError:
            return False

    def _send(
        self,
        method: str,
        node: str,
        path: str,
        token: str,
        timeout: float,
        gives_up: Callable[[], bool] | None = None,
        **body: Any,
    ) -> Any:
        path = f"/v1/peers/{quote(self.peer, safe='')}{path}"
        limits = httpx.Timeout(timeout, connect=CONNECT_SECONDS)
        headers = {"Authorization": f"Bearer {token}"}
        try:
            response = self._connections.request(method, node, path, gives_up, headers=headers, timeout=limits, **body)
        except httpx.HTTPError as problem:
            raise UnavailableError(f"{node}: {problem}") from problem
        return read_reply(node, response)


def backoff(busy: BusyError, waited: float, allowed: float) -> float:
    """The seconds to wait, by the rule of the Java client's `Backoff`."""
    asked = max(0.1, float(busy.details.get("retry_after_ms", 1000)) / 1000)
    return max(asked, min(waited, (allowed - waited) / 6)) * random.uniform(1, 1.5)


def read_reply(node: str, response: httpx.Response) -> Any:
    try:
        reply = parse(response.content)
        if response.status_code == 200:
            return reply
        error, message = reply["error"], reply["error"]["message"]
    except (ValueError, KeyError, TypeError):
        if response.status_code == 429:  # From a proxy that limits each client's rate.
            seconds = response.headers.get("Retry-After", "")
            details = {"retry_after_ms": 1000 * int(seconds)} if seconds.isdecimal() else {}
            raise BusyError(429, details | {"code": "busy", "message": f"{node}: too many requests"}) from None
        raise UnavailableError(
            f"{node}: a reply with the status {response.status_code} is cut short, or is not Peerlog's"
        ) from None
    if response.status_code >= 500 or message.startswith(NO_COPY):
        raise UnavailableError(f"{node}: {message}")
    raise (BusyError if response.status_code == 429 else RefusedError)(response.status_code, error)
