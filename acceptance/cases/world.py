"""A cluster whose nodes a case starts, moves and replaces one by one, with the commands of an operator."""
import contextlib, http.client, json, os, re, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path
NEW = os.path.abspath(os.environ.get("PEERLOG", "./peerlog"))
os.environ["PEERLOG_NO_TRAINING"] = "1"
RULES = ".decl f(k: text).\n.export f.\n"

def eventually(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if result := test():
            return result
        time.sleep(0.15)

class World:
    def __init__(self, peers=("x",), nodes=2, launcher=NEW, base=23000):
        self.launcher, self.top = launcher, Path(tempfile.mkdtemp(prefix="peerlog-op-"))
        (self.top / "p").write_text("\n".join(peers) + "\n")
        self.c = self.top / "c"
        self.cli("cluster", "init", self.c, "--peers", self.top / "p", "--nodes", nodes, "--base-port", base)
        described = json.loads((self.c / "cluster.json").read_text())
        self.peers, self.auth, self.procs = described["peers"], self.c / "authority", {}
        self.port = {n: int(v["url"].rsplit(":", 1)[1]) for n, v in described["nodes"].items()}
        self.next_port = base + 100
    def __enter__(self): return self
    def __exit__(self, *_):
        for node in list(self.procs): self.stop(node, signal.SIGKILL)
        if os.environ.get("PEERLOG_KEEP"): print("kept", self.top)
        else: shutil.rmtree(self.top, ignore_errors=True)
    def dir(self, node): return self.c / "nodes" / node
    def cli(self, *a, must=True):
        done = subprocess.run([self.launcher, *map(str, a)], capture_output=True, text=True, timeout=120,
                              env=os.environ | {"PEERLOG_JAVA_OPTS": "-XX:TieredStopAtLevel=1"})
        if must and done.returncode: raise RuntimeError(f"peerlog {' '.join(map(str, a))}: {done.stderr}")
        return done
    def start(self, *nodes, prefix=()):
        for node in nodes:
            with open(self.top / f"{node}.log", "ab") as log:
                self.procs[node] = subprocess.Popen([*prefix, self.launcher, "node", self.dir(node)], stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                                    env=os.environ | {"PEERLOG_JAVA_OPTS": "-Xmx400m -XX:TieredStopAtLevel=1"})
    def stop(self, node, number=signal.SIGTERM):
        process = self.procs.pop(node); process.send_signal(number); process.wait()
    def http(self, node, peer, method, path, body=None, token=None, kind="application/json", timeout=15):
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port[node], timeout=timeout)) as c:
                c.request(method, f"/v1/peers/{peer}{path}", json.dumps(body) if isinstance(body, dict) else body,
                          {"Content-Type": kind, "Authorization": "Bearer " + (token or self.peers[peer]["owner_token"])})
                r = c.getresponse()
                return r.status, r.read().decode()
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)
    def status(self, node, peer="x"):
        code, text = self.http(node, peer, "GET", "/status")
        return json.loads(text) if code == 200 else {"state": f"{code} {text}"}
    def paired(self, *nodes, peer="x", seconds=40):
        return eventually(lambda: all((s := self.status(n, peer))["state"] == "serving" and s.get("paired") for n in nodes), seconds)
    def need(self, *nodes, peer="x"):
        if not self.paired(*nodes, peer=peer): raise RuntimeError(f"not paired: {[self.status(n, peer) for n in nodes]}")
    def rules(self, node, text=RULES, peer="x"):
        code, reply = self.http(node, peer, "PUT", "/rules", text.encode(), kind="text/plain")
        if code != 200: raise RuntimeError(reply)
        return json.loads(reply)["version"]
    def write(self, node, key, peer="x"):
        code, text = self.http(node, peer, "POST", "/facts", {"add": {"f": [[key]]}})
        return json.loads(text)["version"] if code == 200 else None
    def query(self, node, peer="x", text="?- f(K).", token=None, **more):
        """The status, the rows and the verdict."""
        code, reply = self.http(node, peer, "POST", "/query", {"query": text, "deadline_ms": 5000} | more, token)
        if code != 200: return code, [], {"error": reply}
        lines = [json.loads(l) for l in reply.splitlines() if l.strip()]
        return lines[-1].get("status"), sorted((r[0] if len(r) == 1 else tuple(r) for l in lines if isinstance(l.get("rows"), list) for r in l["rows"]), key=str), lines[-1]
    def token(self, node, name, role="auditor", peer="x"):
        code, text = self.http(node, peer, "POST", "/tokens", {"name": name, "role": role})
        return json.loads(text) if code in (200, 201) else None
    def request(self, name, peers="x"):
        self.port[name] = self.next_port; self.next_port += 2
        self.cli("member", "request", self.dir(name), "--name", name, "--host", "127.0.0.1", "--port", self.port[name], "--peers", peers)
        return self.dir(name) / "request.pem"
    def sign(self, primary, replica, *flags, peer="x", must=True):
        done = self.cli("owner", "place", self.c / "owners" / peer, peer, "--primary", self.dir(primary), "--replica", self.dir(replica), *flags, must=must)
        return self.c / "owners" / peer / "placement.txt" if must else done
    def authority_step(self, running, step, *files):
        """If the authority asks for a running node's directory, it is given that, and the step is repeated."""
        done = self.cli("authority", step, self.auth, *files, must=False)
        if "Copy a running node's directory.txt" in done.stderr:
            shutil.copy(self.dir(running) / "directory.txt", self.auth)
            self.cli("member", "request", self.dir(running))
            self.cli("authority", "admit", self.auth, self.dir(running) / "request.pem", "--directory-is-latest")
        if done.returncode: self.cli("authority", step, self.auth, *files)
    def asked_place(self, node):
        """The place in the last command that the node's log has asked the owner to sign, if any."""
        places = re.findall(r"--go-on-from ([0-9a-f-]+)", (self.top / f"{node}.log").read_text(errors="replace"))
        return places[-1] if places else None
    def go_on(self, primary, replica, peer="x"):
        """Signs what a pair that has restarted without its former copy asks for."""
        if not (place := eventually(lambda: self.asked_place(primary), 60)): raise RuntimeError(f"no signature is asked for: {self.status(primary, peer)}")
        self.cli("authority", "place", self.auth, self.sign(primary, replica, "--former-is-off", "--go-on-from", place, peer=peer))
        for node in (primary, replica): self.install(node)
    def has_met(self, node):
        """Whether the copy has compared its log with its partner's, and serves or needs an operator."""
        status = self.status(node)
        return status["state"] in ("serving", "conflict") or "peerlog owner place" in status.get("reason", "")
    def install(self, node, everything=False):
        more = [self.auth / "ca.pem", self.auth / "issued" / f"{node}.pem"] if everything else []
        self.cli("member", "install", self.dir(node), self.auth / "directory.txt", *more)

def conclude(case):
    """`case(trigger)` returns what went wrong, or None."""
    try:
        if control := case(False):
            print("the control failed:", control); sys.exit(2)
        bug = case(True)
    except RuntimeError as problem:
        print("could not set the case up:", problem); sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok"); sys.exit(1 if bug else 0)
