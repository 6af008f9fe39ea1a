# News of owners

A hint in a reply teaches one caller about one shard, and on the fleet a hub server calls each shard every 8 s.
So a node that had given all its shards away still got 66% of its calls 4 s later. From format 9 on, changes of owner spread by gossip, in packets that go anyway.
