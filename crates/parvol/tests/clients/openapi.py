"""Calls every operation in a manager's OpenAPI description, and checks both directions against it."""

import json
import sys
import time
import urllib.error
import urllib.request

import jsonschema

BASE = sys.argv[1].rstrip("/")
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send(method, path, body=None):
    request = urllib.request.Request(BASE + path, body, {"Content-Type": "application/json"}, method=method.upper())
    try:
        response = OPENER.open(request)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.headers.get_content_type(), response.read()


API = json.loads(send("get", "/v1/openapi.json")[2])
uncalled = {(method, path) for path, item in API["paths"].items() for method in item}


def validate(value, content):
    schema = content["application/json"]["schema"]
    jsonschema.Draft202012Validator({**schema, "components": API["components"]}).validate(value)


def call(method, path, body=None, status=200, **parameters):
    operation = API["paths"][path][method]
    uncalled.discard((method, path))
    declared = {each["name"]: each for each in operation.get("parameters", [])}
    assert {name for name, each in declared.items() if each["required"]} <= set(parameters), (path, declared)
    query = "&".join(f"{name}={value}" for name, value in parameters.items() if declared[name]["in"] == "query")
    assert (body is not None) == ("requestBody" in operation), path
    if isinstance(body, bytes):
        assert "application/octet-stream" in operation["requestBody"]["content"]
    elif body is not None:
        validate(body, operation["requestBody"]["content"])
        body = json.dumps(body).encode()

    got, kind, answer = send(method, f"{path.format(**parameters)}?{query}", body)
    assert got == status, (method, path, got, answer)
    content = operation["responses"].get(str(got), operation["responses"]["default"]).get("content")
    if content is None:
        assert answer == b"null", (path, answer)
        return None
    assert kind in content, (path, kind, content)
    if kind == "application/json":
        answer = json.loads(answer)
        validate(answer, content)
    return answer


for path in ["/v1/ping", "/v1/cluster", "/v1/status", "/v1/nodes", "/v1/volumes"]:
    call("get", path)
call("get", "/metrics", relay="false")
versions = call("get", "/v1/versions")
assert call("post", "/v1/upgrade", {"level": versions["level"]})["level"] == versions["level"]

call("post", "/v1/volumes", {"name": "db", "size": 1 << 30, "chunk_size": 1 << 28, "token": 1})
call("post", "/v1/volumes/{name}/resize", {"size": 1 << 31}, name="db")
call("post", "/v1/volumes/{name}/resize", {"size": 1 << 30}, 409, name="db")
for iops, status in [(500, 200), (500, 200), (600, 412)]:
    call("post", "/v1/volumes/{name}/limits", {"iops": iops, "limits_revision": 0}, status, name="db")
assert call("get", "/v1/volumes/{name}", name="db")["limits"] == {"iops": 500, "bandwidth": 0}
key = {"id": "a" * 32, "revision": 0, "sealed": "A" * 96}
call("post", "/v1/volumes", {"name": "sealed", "size": 1 << 26, "wrapped_key": key})
for revision, status in [(1, 200), (1, 200), (3, 412)]:
    call("post", "/v1/volumes/{name}/key", {**key, "revision": revision}, status, name="sealed")
call("delete", "/v1/volumes/{name}", name="sealed")
call("get", "/v1/volumes/{name}", status=404, name="other")
volume = call("get", "/v1/volumes/{name}", name="db")["id"]
assert call("get", "/v1/volumes/{name}/identity", name="db")["id"] == volume
owner = {"name": "a script", "token": 2}
epoch = call("post", "/v1/volumes/{name}/attach", {"owner": owner, "force": False}, name="db")["epoch"]
assert call("get", "/v1/layouts/{volume}", volume=volume)["attachment"]["epoch"] == epoch
call("post", "/v1/layouts/{volume}/grant", owner, volume=volume)
call("post", "/v1/layouts/{volume}/report", b"", 400, volume=volume)
call("post", "/v1/layouts/{volume}/near-nodes", {"epoch": epoch, "nodes": [1]}, volume=volume)
call("post", "/v1/layouts/{volume}/floors", b"", 400, volume=volume)
call("post", "/v1/layouts/{volume}/resumable-session", b"", 400, volume=volume)
call("post", "/v1/layouts/{volume}/handover", b"", 400, volume=volume)
call("post", "/v1/nodes/{id}/handover", b"", 400, id=1)
call("post", "/v1/nodes/{id}/owner-questions", b"", 400, id=1)
call("post", "/v1/layouts/{volume}/mount", {"host": 1, "pid": 1, "start": 1}, volume=volume)
call("post", "/v1/volumes/{name}/request-release", {"host_is_off": False}, name="db")
clients = "/v1/layouts/{volume}/clients"
for serial in 2, 1:
    call("post", clients, {"epoch": epoch, "serial": serial, "list": {"port": 1, "lines": str(serial)}}, volume=volume)
assert call("get", clients, volume=volume) == [{"port": 1, "lines": "2"}], "a late request has changed it"
call("post", "/v1/layouts/{volume}/release", {"epoch": epoch}, volume=volume)
standby = {"host": "b", "process": {"host": 1, "pid": 1, "start": 1}, "after_millis": 5000, "state": "waiting"}
assert call("post", "/v1/layouts/{volume}/standby", standby, volume=volume)["verdict"] == "free"
assert call("post", "/v1/volumes/{name}/move", {"to": "b"}, name="db")["to"] == "process 1 on b"
assert call("post", "/v1/volumes/{name}/detach", name="db")["owner"] is None

call("get", "/v1/credentials")
call("post", "/v1/credentials/{id}/revoke", {}, 409, id="0123456789abcdef")
copy = {"name": "copy", "size": 1 << 30, "chunk_size": 1 << 30, "token": 3}
copy = call("post", "/v1/fills", {"volume": copy, "source": "a script", "contents": 1})["id"]
epoch = call("post", "/v1/volumes/{name}/attach", {"owner": {**owner, "token": 3}, "force": False}, name="copy")["epoch"]
call("post", "/v1/fills/{volume}", {"token": 3, "epoch": epoch, "filled_bytes": 1 << 30}, volume=copy)
snapshots = "/v1/volumes/{name}/snapshots"
taken = call("post", snapshots, {"name": "first", "token": 7}, name="db")
assert taken["state"] == "ready" and taken == call("post", snapshots, {"name": "first", "token": 7}, name="db")
call("post", snapshots, {"name": "first", "token": 8}, 409, name="db")
assert call("get", snapshots, name="db") == call("get", "/v1/snapshots") == [taken]
assert call("get", snapshots + "/{snapshot}", name="db", snapshot="first") == taken
call("post", snapshots + "/{snapshot}/backup", name="db", snapshot="first")
reader = {"name": "a script", "token": 9, "program": versions["members"][0]["program"]}
call("post", "/v1/layouts/{volume}/reader", reader, volume=volume)
shown = call("get", "/v1/volumes/{name}", name="db")
assert (shown["last_backup"], shown["readers"]) == (taken["created"], ["a script"])
call("post", "/v1/layouts/{volume}/read-grant", volume=volume)
for _ in range(2):
    call("delete", snapshots + "/{snapshot}", name="db", snapshot="first", snapshot_id=taken["id"])
call("delete", snapshots + "/{snapshot}", status=404, name="db", snapshot="first")
group = [{"volume": volume, "name": "both"} for volume in ["db", "copy"]]
taken = call("post", "/v1/snapshots", {"snapshots": group, "token": 10})
assert [each["group"] for each in taken] == [["copy@both"], ["db@both"]]
call("post", "/v1/snapshots", {"snapshots": [], "token": 11}, 409)
epoch = call("get", "/v1/volumes/{name}/identity", name="copy")["epoch"]
call("post", "/v1/rollbacks", {"targets": [{"snapshot": group[1], "epoch": epoch - 1}], "token": 12}, 412)
for _ in range(2):
    call("post", "/v1/rollbacks", {"targets": [{"snapshot": group[1], "epoch": epoch}], "token": 12})
    assert call("get", "/v1/volumes/{name}/identity", name="copy")["epoch"] == epoch + 1
call("post", "/v1/volumes/{name}/rename", {"name": "db"}, 409, name="copy")
assert call("post", "/v1/volumes/{name}/rename", {"name": "other"}, name="copy")["id"] == copy
assert call("post", "/v1/volumes/{name}/assign", {"host": "a"}, name="other")["host"] == "a"
call("post", "/v1/volumes/{name}/assign", {"host": "b"}, 409, name="other")
assert call("post", "/v1/volumes/{name}/unassign", {"host": "a"}, name="other")["host"] is None

call("get", "/v1/ok-to-stop", nodes="1,2")
call("get", "/v1/ok-to-stop", status=400, nodes="one")
call("post", "/v1/nodes/{id}/trust", id=1)
call("post", "/v1/nodes/{id}/trust-new-disk", id=1)
call("post", "/v1/nodes/{id}/accept-loss", id=1)
call("post", "/v1/nodes/{id}/discard-lost-writes", id=1)
call("post", "/v1/nodes/{id}/maintenance", {"seconds": 0}, id=1)
call("post", "/v1/managers/forget", {"address": "127.0.0.1:1"}, 404)
call("post", "/v1/nodes/{id}/reserve", "released", id=1)
call("post", "/v1/nodes/{id}/duty", "drain", id=4)
call("get", "/v1/nodes/{id}", id=4)
call("get", "/v1/nodes/{id}/orders", id=1)
call("post", "/v1/heartbeats", b"", 400)
call("post", "/v1/batch/heartbeats", b"", 400)
call("post", "/v1/batch/orders", b"", 400)
call("post", "/v1/inventories", b"", 400)
deadline = time.monotonic() + 90
while not call("get", "/v1/overview")["events"]:
    assert time.monotonic() < deadline
    time.sleep(0.1)
call("delete", "/v1/volumes/{name}", name="db", force="true")
assert [each["kind"] for each in call("get", "/v1/events", subject="db")] == ["create", "resize", "limit", "delete"]
assert not uncalled, uncalled

for path, item in API["paths"].items():
    for method in {"get", "post", "put", "patch", "delete"} - set(item):
        assert send(method, path.format(name="disk", id=1, volume=1, snapshot="first"))[0] == 405, (method, path)
