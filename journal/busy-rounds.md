# The rounds of a busy node

While all of Go's processors have work, a goroutine that has just been made ready can wait for milliseconds, and the runtime looks at the network only every 10 ms.
A packet between two nodes passed through two such goroutines. A round now writes its packets itself, without ever waiting for a socket, and reads its peers' sockets as it begins.
At 420,000 writes a second, with data in memory, that took a packet's mean time from one round to the next from 6.8 ms to 3.3.
