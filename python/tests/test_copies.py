"""Failover, busy nodes, TLS, and who sees the token."""

import http.server
import signal
import ssl
import threading
import time
from contextlib import contextmanager

import httpx
import pandas
import peerlog
import pytest

BUSY = (429, b'{"error": {"code": "busy", "message": "busy", "retry_after_ms": 10}}')
STANDARDS = {"standard": pandas.DataFrame({"name": ["NADCAP"]})}


@contextmanager
def relay(demo, target, replies=(), edit=lambda url, body: body, keys=None):
    """Stands before a node, over TLS. It gives the replies first, and keeps the tokens that it is shown."""
    replies, tokens = list(replies), []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            tokens.append(self.headers.get("Authorization", ""))
            if replies and self.command == "POST":
                status, body = replies.pop(0)
            else:
                reply = httpx.request(
                    self.command, target + self.path, headers=dict(self.headers), content=sent, trust_env=False
                )
                status, body = reply.status_code, edit(url, reply.content)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST

    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    keys = keys or demo.primary_folder
    tls.load_cert_chain(keys / "node.pem", keys / "node.key")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        url = f"https://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        try:
            yield url, tokens
        finally:
            server.shutdown()


def connect(demo, *urls, **options):
    return peerlog.connect("acme", url=urls, **{"token": demo.token, "ca": demo.folder / "ca.pem"} | options)


def test_a_busy_node_is_waited_for_but_not_for_ever(demo):
    with relay(demo, demo.primary, [BUSY] * 4) as (url, _):
        with pytest.raises(peerlog.BusyError):
            connect(demo, url, busy_wait=0).query("?- X = 1.")
        assert connect(demo, url).query("?- X = 1.").rows == [(1,)]


def test_a_proxys_429_is_waited_for_too(demo):
    with relay(demo, demo.primary, [(429, b"<html>")] * 2) as (url, _):
        with pytest.raises(peerlog.BusyError):
            connect(demo, url, busy_wait=0).query("?- X = 1.")
        assert connect(demo, url).query("?- X = 1.").rows == [(1,)]


def test_a_refused_query_is_asked_again_only_within_its_deadline(demo):
    with relay(demo, demo.primary, [BUSY] * 30) as (url, _), pytest.raises(peerlog.BusyError):
        connect(demo, url).query("?- X = 1.", deadline=2)


@pytest.mark.parametrize(
    "reply",
    [
        (200, b'{"columns": ["X"], "rows": [[2]'),
        (503, b'{"error": {"message": "catching up"}}'),
        (502, b"<html>"),
        (404, b'{"error": {"message": "this node has no copy of that peer"}}'),
    ],
)
def test_a_copy_that_gives_no_whole_answer_is_left_for_the_next(demo, reply):
    with relay(demo, demo.primary, [reply, reply]) as (url, _):
        with pytest.raises(peerlog.UnavailableError):
            connect(demo, url).query("?- X = 1.")
        assert connect(demo, url, demo.replica).query("?- X = 1.").rows == [(1,)]


def test_a_node_is_believed_only_while_its_authority_vouches_for_it(demo, tmp_path):
    (tmp_path / "peers.txt").write_text("acme\n")
    demo.run("cluster", "init", tmp_path / "other", "--peers", tmp_path / "peers.txt")
    authority = tmp_path / "other/authority"
    with relay(demo, demo.primary, keys=tmp_path / "other/nodes/n0") as (url, tokens):
        assert connect(demo, url, ca=authority / "ca.pem").forms()
        demo.run("authority", "remove", authority, "--peer", "acme")
        for ca in None, demo.folder / "ca.pem", authority / "ca.pem":
            with pytest.raises(peerlog.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
                connect(demo, url, ca=ca).forms()
        assert len(tokens) == 1


def test_a_replica_leads_to_the_primary_and_never_sees_the_whole_token(demo):
    with relay(demo, demo.replica) as (url, tokens):
        peer = connect(demo, url)
        assert peer.sync(STANDARDS).version == peer.query("?- standard(_).").versions["acme"]
        assert all(token.startswith("Bearer plr_") for token in tokens)


def test_a_replica_that_calls_itself_the_primary_is_not_believed(demo):
    def lie(url, body):
        return body.replace(b'"replica"', b'"primary"').replace(demo.primary.encode(), url.encode())

    with relay(demo, demo.replica, edit=lie) as (url, tokens):
        with pytest.raises(peerlog.UnavailableError, match="nothing was sent"):
            connect(demo, url).sync(STANDARDS)
        assert all(token.startswith("Bearer plr_") for token in tokens)


@contextmanager
def falling_silent(demo, word, seconds=20):
    """Stands before the primary. From the first reply with that word on, it holds all replies for that long."""
    silent, awake = threading.Event(), threading.Event()

    def hold(url, body):
        if word in body:
            silent.set()
        if silent.is_set():
            awake.wait(seconds)
            awake.set()
        return body

    with relay(demo, demo.primary, edit=hold) as (url, _):
        try:
            yield url, awake
        finally:
            awake.set()


def test_a_copy_that_falls_silent_after_it_is_asked_is_left(demo):
    with falling_silent(demo, b'"columns"') as (url, awake):
        assert connect(demo, url, demo.replica).query("?- X = 1.", deadline=600).rows == [(1,)]
        assert not awake.is_set()


def test_a_silent_copy_is_asked_again_if_the_other_cannot_serve(demo):
    refusal = (503, b'{"error": {"message": "catching up"}}')
    with falling_silent(demo, b'"columns"', 5) as (url, _), relay(demo, demo.replica, [refusal]) as (other, _):
        assert connect(demo, url, other).query("?- X = 1.").rows == [(1,)]


def test_a_write_is_awaited_only_while_its_node_responds(demo, monkeypatch):
    def delay(url, body):
        time.sleep(4 if b'"added"' in body else 0)
        return body

    monkeypatch.setattr("peerlog._copies.LONGEST_SILENCE_SECONDS", 2.5)
    monkeypatch.setattr("peerlog._copies.Copies._primary", lambda _: url)
    with relay(demo, demo.primary, edit=delay) as (url, _):
        assert connect(demo, url).sync(STANDARDS).version
    with (
        falling_silent(demo, b'"added"') as (url, _),
        pytest.raises(peerlog.UnavailableError, match="stopped responding"),
    ):
        connect(demo, url).sync(STANDARDS)


def test_an_audit_goes_on_while_the_primary_is_paused(demo, acme):
    rows = set(acme.audit("K-7731").rows)
    demo.signal_primary(signal.SIGSTOP)
    try:
        assert set(acme.audit("K-7731").rows) == rows
    finally:
        demo.signal_primary(signal.SIGCONT)
        demo.run("cluster", "up", demo.folder)


def test_an_audit_goes_on_while_the_primary_is_dead_and_a_sync_does_not(demo, acme):
    rows = set(acme.audit("K-7731").rows)
    demo.signal_primary(signal.SIGKILL)
    try:
        assert set(acme.audit("K-7731").rows) == rows
        with pytest.raises(peerlog.UnavailableError):
            acme.sync(STANDARDS)
    finally:
        demo.run("cluster", "up", demo.folder)
