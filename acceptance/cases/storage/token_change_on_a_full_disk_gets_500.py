"""The primary's `data/` is full. Making or revoking a token must succeed, or get 503 with the reason, and never 500.
The control leaves room. It mounts a tmpfs, in a mount namespace of its own."""

import contextlib
import os
import shutil
import subprocess
import sys

from _copies import CONTROL, Refused, in_step, main, need, post, started


def case():
    mounted = []

    def small_disk(cluster):
        data = cluster.node_folder(cluster.peers["acme"]["primary"]) / "data"
        data.mkdir(exist_ok=True)
        saved = shutil.copytree(data, cluster.folder / "saved")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data], check=True)
        shutil.copytree(saved, data, dirs_exist_ok=True)
        mounted.append(data)

    with started(["acme"], 2, prepare=small_disk) as cluster:
        try:
            need(in_step(cluster, "acme"), "the copies do not serve")
            token = post(cluster, "acme", "/tokens", {"name": "dana"})
            with contextlib.suppress(OSError):
                (mounted[0] / "filler").write_bytes(bytes(1 << 20 if CONTROL else 64 << 20))
            findings = []
            for method, path, body in (
                ("DELETE", f"/tokens/{token['id']}", None),
                ("POST", "/tokens", b'{"name": "eli"}'),
            ):
                try:
                    cluster.call("acme", method, path, body)
                except Refused as refusal:
                    findings += [f"{method} {path}: {refusal}".strip()] * (refusal.status != 503)
            return findings
        finally:
            subprocess.run(["umount", "-l", mounted[0]], check=False)


if not os.environ.get("PEERLOG_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"PEERLOG_OWN_MOUNTS": "1"})
main(case)
