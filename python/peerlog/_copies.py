"""Sends requests to the nodes that hold one peer, and chooses among them."""

import ipaddress
import os
import random
import ssl
import time
from typing import Any
from urllib.parse import quote, urlsplit

import httpx

from . import _tokens
from ._errors import BusyError, RefusedError, UnavailableError
from ._values import parse

PROBE_SECONDS = 2.0
CONNECT_SECONDS = 10.0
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
        self._trust = trust
        self._clients: dict[int, httpx.Client] = {}

    @property
    def _http(self) -> httpx.Client:
        """One for each process. Forked workers that shared a socket would read each other's answers."""
        process = os.getpid()
        return self._clients.get(process) or self._clients.setdefault(
            process, httpx.Client(verify=self._trust, trust_env=False, headers={"Accept": "application/json"})
        )

    def close(self) -> None:
        self._http.close()

    def read(self, path: str, body: str | None = None, timeout: float = 30) -> Any:
        """The whole reply of one copy. The one that answered last is asked first, and one that seems dead last."""
        method, token = "GET" if body is None else "POST", _tokens.read_only(self._token)
        turns = [(node, len(self._nodes) > 1) for node in self._nodes]
        problems = []
        while turns:
            node, is_probed = turns.pop(0)
            if is_probed and not self._responds(node):
                turns.append((node, False))
                continue
            try:
                reply = self._send(method, node, path, token, timeout, content=body)
            except UnavailableError as problem:
                problems.append(str(problem))
                continue
            self._nodes = sorted(self._nodes, key=node.__ne__)
            return reply
        raise UnavailableError("; ".join(problems))

    def write(self, path: str, timeout: float, **body: Any) -> Any:
        return self._send("POST", self._primary(), path, self._token, timeout, **body)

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

    def _responds(self, node: str) -> bool:
        try:
            return self._http.get(f"{node}/healthz", timeout=PROBE_SECONDS).is_success
        except httpx.HTTPError:
            return False

    def _send(self, method: str, node: str, path: str, token: str, timeout: float, **body: Any) -> Any:
        """A 429 has changed nothing, so even a write is sent again after it."""
        url = f"{node}/v1/peers/{quote(self.peer, safe='')}{path}"
        headers = {"Authorization": f"Bearer {token}"}
        give_up_at = time.monotonic() + self._busy_wait
        while True:
            try:
                response = self._http.request(
                    method, url, headers=headers, timeout=httpx.Timeout(timeout, connect=CONNECT_SECONDS), **body
                )
            except httpx.HTTPError as problem:
                raise UnavailableError(f"{node}: {problem}") from problem
            try:
                return read_reply(node, response)
            except BusyError as busy:
                pause = busy.details.get("retry_after_ms", 1000) / 1000 * random.uniform(1, 1.5)
                if time.monotonic() + pause > give_up_at:
                    raise
                time.sleep(pause)


def read_reply(node: str, response: httpx.Response) -> Any:
    try:
        reply = parse(response.content)
        if response.status_code == 200:
            return reply
        error, message = reply["error"], reply["error"]["message"]
    except (ValueError, KeyError, TypeError):
        raise UnavailableError(
            f"{node}: a reply with the status {response.status_code} is cut short, or is not Peerlog's"
        ) from None
    if response.status_code >= 500 or message.startswith(NO_COPY):
        raise UnavailableError(f"{node}: {message}")
    raise (BusyError if response.status_code == 429 else RefusedError)(response.status_code, error)
