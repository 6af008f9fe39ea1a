"""overwrites.py ADDR RECORDS WRITES RATE sets all 64 states of each record in turn, to new values of the same size.
It ends early, and fails, once a write has gone unapplied for 15 s."""
import base64, hashlib, http.client, json, os, sys, threading, time

addr, (records, writes, rate) = sys.argv[1], map(int, sys.argv[2:])
THREADS, applied, stuck, began = 8, [], [], time.time()

def work(k):
    conn = http.client.HTTPConnection(addr, timeout=6)
    for i in range(k, writes, THREADS):
        time.sleep(max(0, began + i / rate - time.time()))
        ops = [{"set": {"field": hashlib.sha256(b"%d %d" % (i % records, f)).hexdigest(), "to": base64.b64encode(os.urandom(96)).decode()}} for f in range(64)]
        sent = time.time()
        while not stuck:
            try:  # A state that is set twice does no harm, so each try has a new id.
                conn.request("POST", "/v1/write", json.dumps({"client": f"c{k}", "seq": int(time.time() * 1e6), "key": f"k{i % records}", "ops": ops}))
                answer = conn.getresponse()
                said = answer.read()
                if answer.status == 200:
                    applied.append(i)
                    break
            except (OSError, http.client.HTTPException) as e:
                said = e
                conn.close()
            if time.time() - sent > 15:
                stuck.append(said)
            time.sleep(0.3)
        if stuck:
            return

threads = [threading.Thread(target=work, args=(k,)) for k in range(THREADS)]
[t.start() for t in threads]
[t.join() for t in threads]
print(f"{len(applied)} writes applied" + (f", then none for 15 s: {stuck[0]}" if stuck else ""))
sys.exit(1 if stuck else 0)
