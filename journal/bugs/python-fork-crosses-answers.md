# python-fork-crosses-answers

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A Python program uses its Client once, and then forks workers (multiprocessing's default on Linux, and what gunicorn
--preload and Celery do). The workers inherit the client's open connection, and read each other's answers: a write
that was refused is reported as applied, one that applied is reported as NotApplied ("may be issued again"),
and get returns another key's record.

**Cause**, by the lines of 1.0.0. clients/python/waybill/transport.py:97-100 takes a kept connection with no check of the pid, so all children share one socket, and answers carry no id to check (client.py:127 pins any answer on the caller's id).
The children also share the identity and last seq (client.py:40), so they can supersede each other or make the same id; and locks that were held at the fork stay held.

**Fix.** A client keeps its connections, identity and locks by process, so a child makes its own at its first call.

**Cost.** None.

**Test.** `TestPythonForks` in `clients/conformance`.
