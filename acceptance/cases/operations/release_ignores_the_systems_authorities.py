#!/usr/bin/env python3
"""A company's own authority is in the machine's trust store, and vouches for its webhook. The release does not trust it.
It needs openssl, and the archive from `mvn -Prelease -DskipTests package`, or PEERLOG_ARCHIVE. The trust store is a
copy, mounted only in a private namespace. The control runs the checkout, on the machine's Java."""

import base64
import http.server
import os
import shutil
import ssl
import subprocess
import threading
from pathlib import Path

from _operations import NEW, Site, main


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.has_digest = True
        self.send_response(204)
        self.end_headers()


def run(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def case(trigger):
    with Site() as w:
        launcher = NEW
        if trigger:
            if not (
                archive := os.environ.get("PEERLOG_ARCHIVE")
                or next(Path("server/target").glob("peerlog-*.tar.gz"), None)
            ):
                raise RuntimeError("there is no archive")
            run("tar", "xzf", archive, "-C", w.top)
            launcher = next(w.top.glob("peerlog-*/peerlog"))
        key, certificate, trusted = w.top / "hook.key", w.top / "hook.pem", w.top / "certs"
        run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-keyout",
            key,
            "-out",
            certificate,
            "-subj",
            "/CN=company",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
        )
        (trusted / "java").mkdir(parents=True)  # What update-ca-certificates would do.
        shutil.copy("/etc/ssl/certs/java/cacerts", trusted / "java")
        (trusted / "ca-certificates.crt").write_text(
            Path("/etc/ssl/certs/ca-certificates.crt").read_text() + certificate.read_text()
        )
        run(
            run("tools/java-home") + "/bin/keytool",
            "-importcert",
            "-noprompt",
            "-file",
            certificate,
            "-keystore",
            trusted / "java/cacerts",
            "-storepass",
            "changeit",
        )
        server, tls = http.server.HTTPServer(("127.0.0.1", 0), Receiver), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, key)
        server.socket, server.has_digest = tls.wrap_socket(server.socket, server_side=True), False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        w.up()
        w.at("load", w.file("part.csv", "id\nP\n"))
        done = subprocess.run(
            [
                "unshare",
                "-m",
                "sh",
                "-c",
                'mount --bind "$0" /etc/ssl/certs || exit 99; exec "$@"',
                trusted,
                launcher,
                "monitor",
                "--cluster",
                w.c,
                "--at",
                "x",
                "--state",
                w.top / "state",
                "--webhook",
                f"https://127.0.0.1:{server.server_port}/",
            ],
            capture_output=True,
            text=True,
            env=os.environ | {"PEERLOG_WEBHOOK_SECRET": "whsec_" + base64.b64encode(os.urandom(32)).decode()},
        )
        if done.returncode == 99 or done.stderr.startswith("unshare"):
            raise RuntimeError(done.stderr)
        print(f"expected: the digest arrives; got exit {done.returncode}: {done.stdout}{done.stderr}")
        return not server.has_digest and "the release refuses an authority that the machine trusts"


main(case)
