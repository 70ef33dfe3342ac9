#!/usr/bin/env python3
"""/openapi.json must allow the documented requests, and list the statuses that they get.

It tries /explain with a form, and a loader's token at three routes. The control tries /query, and /rules.
"""

import json
import urllib.request

from _clients import CONTROL, SMALL_HEAP, conclude, url_of
from cluster import Refused, running
from common import peerlog


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        spec = json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url_of(cluster, "acme") + "/openapi.json")
        )
        question, path, gaps = (
            {"form": "upstream", "parameters": {"part": "HOOK"}},
            "/query" if CONTROL else "/explain",
            [],
        )
        with cluster.request("acme", "POST", path, json.dumps(question).encode()):
            schema = spec["paths"]["/v1/peers/{peer}" + path]["post"]["requestBody"]["content"]["application/json"][
                "schema"
            ]
        if "$ref" in schema:
            schema = spec["components"]["schemas"][schema["$ref"].rpartition("/")[2]]
        gaps += [f"{path} lacks {name}" for name in question if name not in schema["properties"]]
        gaps += [f"{path} requires {name}" for name in schema.get("required", []) if name not in question]
        loader = cluster.call("acme", "POST", "/tokens", b'{"name": "feed", "role": "loader"}')["token"]
        for method, path in (
            [("get", "/rules")] if CONTROL else [("post", "/query"), ("get", "/forms"), ("get", "/health")]
        ):
            try:
                cluster.call("acme", method.upper(), path, token=loader)
            except Refused as refusal:
                if str(refusal.status) not in spec["paths"]["/v1/peers/{peer}" + path][method]["responses"]:
                    gaps.append(f"{path} lacks {refusal.status}")
        print("expected no gap; got", gaps)
        return "; ".join(gaps)


conclude(case)
