"""Holds searches and their labels against the text of their own version, on three nodes that fail.

    check-of-counts-and-queues.py PROGRAM FIRST_PORT SECONDS

Every line of the contract is in one list, so a match's label must be its line's number.
"""
import collections, http.client, json, random, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.parse

program, port, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
sites, root, nodes = ["varnholm", "kestrel-bay", "northmoor"], tempfile.mkdtemp(), [None] * 3
counts, phrases, own = collections.Counter(), ["no such words at all"], threading.local()


def start(i):
    peers = [f"--peer={s}/n{k}=127.0.0.1:{port + 3 + k}" for k, s in enumerate(sites) if k != i]
    nodes[i] = subprocess.Popen([program, "serve", "--site", sites[i], "--node", f"n{i}", "--data", f"{root}/{i}", "--insecure",
        "--listen", f"127.0.0.1:{port + i}", "--peer-listen", f"127.0.0.1:{port + 3 + i}", *peers], stderr=subprocess.DEVNULL)


def call(i, method, path, body=None):
    kept = own.__dict__.setdefault("connections", {})
    try:
        c = kept.setdefault((i, method), http.client.HTTPConnection("127.0.0.1", port + i, timeout=20))
        c.request(method, "/v1/docs/c" + path, body and json.dumps(body).encode(), {"Content-Type": "application/json"})
        answer = c.getresponse()
        return answer.status, json.loads(answer.read())
    except (OSError, http.client.HTTPException):
        kept.pop((i, method))
        time.sleep(0.1)
        return 0, {}


def insist(*request):
    for _ in range(300):
        status, answer = call(0, *request)
        if status not in (0, 503):
            assert status < 300, answer
            return answer
        time.sleep(0.1)
    sys.exit("no answer")


def words(r, n):
    return " ".join("".join(r.choices("abcdefghijklmnopqrstuvwxyz", k=r.randint(3, 8))) for _ in range(n))


def write(seed):
    r = random.Random(seed)
    while time.time() < end:
        i, at = r.randrange(3), r.randrange(size * 3 // 4)
        status, read = call(i, "GET", f"?from={at}&to={at + 1500}")
        if status != 200:
            continue
        text, phrase, kind = read["text"], words(r, 4), r.choices(["replace", "split", "join"], [40, 1, 1])[0]
        edit = {"id": f"w{seed}:{r.getrandbits(60)}", "base": read["version"], "author": f"w{seed}", "tokens": 0}
        if kind == "replace":
            old = text[:30].split("\n")[0]
            status, _ = call(i, "POST", "/replace", edit | {"old": old, "new": phrase, "from": at, "to": at + len(old)}) if old else (0, 0)
        else:
            patch = {"at": at, "insert": phrase + "\n"} if kind == "split" else {"at": at + max(text.find("\n"), 0), "delete": 1, "insert": phrase}
            status, _ = call(i, "POST", "/edits", edit | {"patches": [patch]})
        counts[f"{kind} {status}"] += 1
        phrases.append(phrase)


def search(seed):
    r = random.Random(seed)
    while time.time() < end:
        i, phrase = r.randrange(3), r.choice(phrases[-200:])
        status, found = call(i, "GET", "/search?" + urllib.parse.urlencode({"q": phrase}))
        status, read = call(r.randrange(3), "GET", "?at=" + found["version"]) if status == 200 else (0, 0)
        if status != 200:
            continue
        text, at = read["text"], read["text"].find(phrase)
        if found["total"] != text.count(phrase) or at >= 0 and found["matches"][0]["from"] != at:
            counts["WRONG matches"] += 1
        elif at >= 0 and found["matches"][0].get("label", "").rstrip(".") != str(text.count("\n", 0, at) + 1):
            counts["WRONG label"] += 1
        else:
            counts["right, found" if at >= 0 else "right, absent"] += 1


try:
    for i in range(3):
        start(i)
    r = random.Random(port)
    contract = "".join(words(r, 150) + "\n" for _ in range(1500))
    size, made = len(contract), insist("PUT", "")
    made = insist("POST", "/edits", {"id": "a:1", "base": made["version"], "author": "a", "tokens": 0, "patches": [{"at": 0, "insert": contract}]})
    numbering = {"op": "paragraph", "from": 0, "to": size - 1, "set": {"list": "decimal"}}
    insist("POST", "/structure", {"id": "a:2", "base": made["version"], "author": "a", "tokens": 0, "operations": [numbering]})
    time.sleep(3)
    end = time.time() + seconds
    clients = [threading.Thread(target=[write, search][k % 2], args=(k,)) for k in range(12)]
    for client in clients:
        client.start()
    while time.time() < end - 8:
        time.sleep(6)
        i, fault = r.randrange(3), "pause" if counts["kill"] > counts["pause"] else "kill"
        nodes[i].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        time.sleep(2)
        if fault == "kill":
            nodes[i].wait()
            start(i)
        else:
            nodes[i].send_signal(signal.SIGCONT)
        counts[fault] += 1
    for client in clients:
        client.join()
finally:
    for node in filter(None, nodes):
        node.kill()
        node.wait()
    shutil.rmtree(root)
print(dict(sorted(counts.items())))
sys.exit(any(key.startswith("WRONG") for key in counts) or not counts["right, found"])
