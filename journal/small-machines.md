# What a small machine pays for

Parcelwise's machines have two cores, and each gets only 2,100 writes a second. Yet they were three quarters busy, and p99 was 40 to 60 ms. A trace showed no one culprit for the slow writes:
they wait a little at every step, because the machine switches threads 45,000 times a second. **The cost is in wake-ups and packets, and hardly in writes.**
We tried several ways to have fewer. The two that mattered most were to quiet a thread of Go's own runtime, and to let two nodes share one TCP connection. Together they took p99 from 43 ms to 24.

## The runtime's monitor

Go's `sysmon` thread takes processors away from goroutines that are stuck in system calls. It naps for 20 µs, and after 50 naps with nothing to do for longer and longer, up to 10 ms.
When all goroutines wait it sleeps deeply, and the next system call wakes it and **starts it again from 20 µs**. A node with room does both hundreds of times a second.
So the thread woke 4,200 times a second, and each time set a timer, which in a virtual machine is a trip to the host.
