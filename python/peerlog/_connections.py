"""HTTP requests that can be broken off, since a paused node or a machine without power closes no connection."""

import os
import socket
import ssl
import threading
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import httpx

WATCH_SECONDS = 1.0


class BrokenOffError(httpx.TransportError):
    """The caller gave the node up."""


class Connections:
    """Lends each request a connection of its own, and keeps it open for the next."""

    def __init__(self, trust: ssl.SSLContext) -> None:
        self._trust = trust
        # By process and node. Forked workers that shared a socket would read each other's answers.
        self._idle: dict[tuple[int, str], list[Connection]] = defaultdict(list)

    def request(
        self, method: str, node: str, path: str, gives_up: Callable[[], bool] | None = None, **options: Any
    ) -> httpx.Response:
        """While the reply is awaited, `gives_up` is asked every second, on another thread."""
        idle = self._idle[os.getpid(), node]
        try:
            connection = idle.pop()
        except IndexError:
            connection = Connection(self._trust)
        try:
            response = connection.request(method, node + path, gives_up, **options)
        except BaseException:
            connection.close()
            raise
        idle.append(connection)
        return response

    def close(self) -> None:
        idle, self._idle = self._idle, defaultdict(list)
        for connections in idle.values():
            for connection in connections:
                connection.close()


class Connection:
    """Has one socket at a time, and so knows which to shut: httpx does not say which of a pool's a request uses."""

    def __init__(self, trust: ssl.SSLContext) -> None:
        self._http = httpx.Client(verify=trust, trust_env=False, headers={"Accept": "application/json"})
        self._socket: socket.socket | None = None
        # Keeps the watch of a request that has just ended from breaking off the next.
        self._ending = threading.Lock()

    def request(self, method: str, url: str, gives_up: Callable[[], bool] | None, **options: Any) -> httpx.Response:
        ended, broken_off = threading.Event(), threading.Event()
        if gives_up:
            threading.Thread(target=self._watch, args=(gives_up, ended, broken_off), daemon=True).start()
        try:
            return self._http.request(method, url, extensions={"trace": self._note_socket}, **options)
        except httpx.TransportError as problem:
            if broken_off.is_set():
                raise BrokenOffError("the node stopped responding") from problem
            raise
        finally:
            with self._ending:
                ended.set()

    def close(self) -> None:
        self._http.close()

    def _note_socket(self, event: str, details: dict[str, Any]) -> None:
        if event in ("connection.connect_tcp.complete", "connection.start_tls.complete"):
            self._socket = details["return_value"].get_extra_info("socket")

    def _watch(self, gives_up: Callable[[], bool], ended: threading.Event, broken_off: threading.Event) -> None:
        while not ended.wait(WATCH_SECONDS):
            if gives_up():
                with self._ending, suppress(OSError):
                    if self._socket and not ended.is_set():
                        broken_off.set()
                        # An SSLSocket's own shutdown would first turn TLS off under the thread that is sending.
                        socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
