"""Runs the examples of docs/integrate.md against the demo."""

import base64
import doctest
import http.server
import json
import os
import re
import subprocess
import threading
from pathlib import Path

import pytest

GUIDE = (Path(__file__).resolve().parents[2] / "docs/integrate.md").read_text()


def blocks(language):
    return re.findall(rf"(?s)```{language}\n(.*?)```", GUIDE)


def test_python_prints_what_the_guide_shows(demo, monkeypatch):
    monkeypatch.chdir(demo.folder.parent)
    examples = doctest.DocTestParser().get_doctest("\n".join(blocks("pycon")), {}, "integrate.md", None, 0)
    runner = doctest.DocTestRunner(optionflags=doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE)
    assert runner.run(examples).failed == 0
    assert Path("findings.png").read_bytes().startswith(b"\x89PNG")


def test_curl_gets_one_document_and_a_spreadsheet(demo, tmp_path):
    [script] = [block for block in blocks("sh") if block.startswith("curl")]
    variables = os.environ | {"PEER": f"{demo.primary}/v1/peers/acme", "TOKEN": demo.auditor_token}
    printed = subprocess.check_output(["sh", "-ec", script], cwd=tmp_path, env=variables)
    assert json.loads(printed)["status"] == "complete"
    assert "AL-7075,smelt" in (tmp_path / "findings.csv").read_text()


def test_the_receiver_takes_the_monitors_digest_and_no_other(demo, tmp_path, monkeypatch):
    posts = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            posts.append((self.headers, self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    monkeypatch.setenv("PEERLOG_WEBHOOK_SECRET", "whsec_" + base64.b64encode(os.urandom(32)).decode())
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        hook = f"http://127.0.0.1:{server.server_port}/"
        demo.run(
            "monitor", "--cluster", demo.folder, "--at", "acme", "--auditor", "--state", tmp_path, "--webhook", hook
        )
    [(headers, body)], receiver = posts, {}
    exec(blocks("python")[0], receiver)
    assert receiver["read_digest"](headers, body)["number"] == 1
    with pytest.raises(ValueError):
        receiver["read_digest"](headers, body.replace(b"new", b"old"))
