"""Real clusters on loopback, for the scripts beside this file. WAYBILL names the program, OLD that of 1.3.0, and PORT the first port."""
import atexit
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.parse
from typing import Any

NEW, OLD, PORT = os.environ["WAYBILL"], os.environ.get("OLD", ""), int(os.environ["PORT"])
T = tempfile.mkdtemp()
CLUSTERS: list["Cluster"] = []
FAULTS: list[str] = []


@atexit.register
def finish() -> None:
    for c in list(CLUSTERS):
        c.stop()
    if not os.environ.get("KEEP"):
        shutil.rmtree(T)


def bad(*what: Any) -> None:
    FAULTS.append(str(what))
    if len(FAULTS) < 15:
        print("BAD", str(what)[:1200], flush=True)


def run(*args: str, program: str = NEW, check: bool = True) -> subprocess.CompletedProcess:
    done = subprocess.run([program, *args], capture_output=True, timeout=200)
    if check and done.returncode:
        raise RuntimeError(f"{args}: {done.stderr[-1500:]!r}")
    return done


def lines(output: bytes) -> list[dict]:
    return [json.loads(line) for line in output.split(b"\n") if line]


class Cluster:
    def __init__(self, offset: int, *flags: str, program: str = NEW) -> None:
        self.dir, self.own, self.program = tempfile.mkdtemp(dir=T), {}, program
        self.dev = subprocess.Popen(
            [program, "dev", "--dir", self.dir, "--port", str(PORT + offset), *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        self.nodes: list[dict] = []
        CLUSTERS.append(self)
        while not os.path.exists(self.dir + "/cluster.json"):
            assert self.dev.poll() is None
            time.sleep(0.05)
        self.nodes = json.load(open(self.dir + "/cluster.json"))["nodes"]
        self.addr = "--addr=" + ",".join(n["http"] for n in self.nodes)

    def kill(self, n: dict) -> None:
        if n["pid"]:
            os.kill(n["pid"], signal.SIGKILL)
            if n["name"] in self.own:
                self.own.pop(n["name"]).wait()
            else:
                time.sleep(0.3)
            n["pid"] = 0

    def start(self, n: dict, program: str = "") -> None:
        n["argv"][0] = program or n["argv"][0]
        log = open(f"{self.dir}/{n['name']}.out", "ab")
        self.own[n["name"]] = subprocess.Popen(n["argv"], stdout=log, stderr=log)
        n["pid"] = self.own[n["name"]].pid

    def ready(self) -> None:
        end = time.time() + 90
        while not all(self.ask("/readyz", node=n)[0] == 200 for n in self.nodes):
            assert time.time() < end, "the nodes are not ready"
            time.sleep(0.1)

    def stop(self) -> None:
        for n in self.nodes:
            if n["name"] in self.own:
                self.kill(n)
        self.dev.terminate()
        self.dev.wait()
        crash = subprocess.run(
            ["grep", "-rIh", "-A14", "-m1", "-E", "^(panic|fatal error): ", "--include=*.out", "--include=*.log", self.dir], capture_output=True
        ).stdout
        if crash:
            bad("crash", crash)
        CLUSTERS.remove(self)

    def ask(self, path: str, body: Any = None, node: dict | None = None, **query: Any) -> tuple[int, dict]:
        link = http.client.HTTPConnection((node or random.choice(self.nodes))["http"][7:], timeout=3)
        try:
            link.request(
                "GET" if body is None else "POST",
                path + ("?" + urllib.parse.urlencode(query) if query else ""),
                None if body is None else json.dumps(body, ensure_ascii=False).encode(),
            )
            reply = link.getresponse()
            text = reply.read()
            return reply.status, json.loads(text) if text.startswith(b"{") else {}
        except (OSError, http.client.HTTPException):
            return 503, {}
        finally:
            link.close()

    def settle(self, path: str, body: Any = None, **query: Any) -> dict:
        end = time.time() + 90
        while (reply := self.ask(path, body, **query))[0] == 503:
            assert time.time() < end, ("a lasting stop", path, reply)
            time.sleep(0.05)
        reply[1].pop("now", None)
        return reply[1]

    def harm(self, wipe: bool = False) -> str:
        n, how = random.choice(self.nodes), random.choice(["kill", "kill", "pause", "all"] + ["wipe"] * wipe)
        if how == "pause":
            os.kill(n["pid"], signal.SIGSTOP)
            time.sleep(random.uniform(0.3, 2))
            os.kill(n["pid"], signal.SIGCONT)
        else:
            hit = self.nodes if how == "all" else [n]
            for n in hit:
                self.kill(n)
            if how == "wipe":
                shutil.rmtree(n["dir"])
            time.sleep(random.uniform(0, 1.5))
            for n in hit:
                self.start(n)
        self.ready()
        return how
