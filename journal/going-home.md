# Going home

## The problem

A client chose its node by chance, and after any trouble a node in another zone. That is right within a data centre, where zones fail together and are equally near.
Across regions, one broken connection took a scanner's median from 46 ms to 108, for good.

## The choices

| How to know what is near | |
|---|---|
| A setting | Wrong as soon as a device is moved, and there are 300,000. |
| Nodes tell their distances to each other | Costs clients nothing, but says nothing of a client's own routes. |
| The time that TCP takes to connect | Costs no handshake, but a proxy on the device accepts at once. The Go library uses it only for a node that says that it is busy, whose pongs are late. |
| **The least of four pings** | Chosen. It costs a handshake for each other zone, about once an hour. A client whose node is under 3 ms away measures no other, so one data centre pays nothing. |

The Go library visits zones, which the map tells it (`session/homing.go`). The other three know only their addresses, and survey those on a thread that an answer starts, so an idle client does nothing.

## What went wrong

- **A second chance for the home zone after silence.** With a zone paused, the longest wait passed the 2 s that `TestALostZoneCostsOneTimeOut` allows, as a paused node accepts connections.
  Now only a connection that was closed or reset gets one. After silence the client leaves, and a visit brings it back a second later if the zone is well.
- **Distance ahead of a node's own trouble.** Two near addresses that both refused then kept a client from ever trying the third. Distance now only breaks ties.
- **30 s away from any node that had sent the client elsewhere.** A dark region's node does that to all of its own clients. When the region returned, their dials to other regions came through first, and they sent their whole backlog by way of those.
  [That made writes wait for seconds](runs/region-returns.md). Such a node has no cluster time, and its pongs say so. So a client now visits it after a second, and the 30 s are only for a node whose pongs would look well.
  At first one scanner in ten still stayed away. Its last refusal had come in the moment when the node had found the time and did not yet serve.
- **8 s for others' first handshakes.** A client that has had no connection makes no second one for that long, as the whole cluster may be starting. After one region had lost power, 13 of its 14 scanners came up abroad, and stayed for 7 to 11 s.
  Now one that knows a clearly nearer zone visits it after a second. So after an outage of all regions, two clients in three make a second handshake early. We have not measured that. One data centre pays nothing.
- **Two more ways to stay abroad.** We printed each scanner's dials and visits, and about 7 of 57 were still away 5 s after the return. Nearly all had begun at home.
  Some had never pinged it, as the handshake showed it to be near. The backlog overloads the other nodes, and a zone that is not measured then waits for 10 to 30 s.
  The others had pinged it, but had dialled it before they had the map. So no listed address had proved to be in reach, and the next visit was put off for an hour. With both mended, all were home within 3 s, in one run at 9,000 writes a second.
