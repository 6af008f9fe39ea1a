"""Forks a program that has a client and an outbox open."""

import multiprocessing
import os
import ssl

from waybill import Applied, Client, Outbox, add

tls = ssl.create_default_context(cafile=os.environ["CA"])
connect = lambda: Client("scanner-17", [os.environ["NODE"]], tls=tls, token=os.environ["TOKEN"])
client = connect()
outbox = Outbox("outbox.db", client)


def write(worker):
    outcomes = [client.write(f"parcel/{worker}", [add("cents", worker)]) for _ in range(20)]
    assert [outcome.results for outcome in outcomes] == [[worker * n] for n in range(1, 21)], outcomes
    batched = client.write_async(f"parcel/{worker}", [add("cents", worker)]).result()
    assert batched.results == [worker * 21], batched
    return outcomes[0].id.client


def put(_):
    try:
        return outbox.put("queued", [add("cents", 1)])
    except Exception:
        return "refused"


parent = write(9)
assert isinstance(outbox.wait(outbox.put("queued", [add("cents", 1)])).outcome, Applied)
with multiprocessing.get_context("fork").Pool(4) as pool:
    assert parent not in pool.map(write, [1, 2, 3, 4], 1), "a child must have an identity of its own"
    assert pool.map(put, [1]) == ["refused"]
assert outbox.wait(outbox.put("queued", [add("cents", 1)])).outcome.results == [2]

# A child may open the file once its parent has let go of it, as a daemon would.
closed, say_closed = os.pipe()
if os.fork() == 0:
    os.read(closed, 1)
    with Outbox("outbox.db", connect()) as own:
        results = own.wait(own.put("queued", [add("cents", 1)])).outcome.results
    os._exit(0 if results == [3] else 1)
outbox.close()
os.write(say_closed, b".")
assert os.wait()[1] == 0
