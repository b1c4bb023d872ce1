# Two bugs that only separate machines found

The checker had passed 11.6 million requests on one machine. Its first run on 12 machines, with real partitions and power loss,
reported five violations in 317,287 requests. They had two causes.

## A duplicate of a delete removed a later upload (data loss)

A gateway was cut off from a shard's leader while a delete was in the connection's send buffer. After the partition ended, the
gateway's retry on a new connection succeeded, and the client got 204. The client uploaded the same content and got 201. About
2.5 s later, TCP retransmitted the first request on the old connection. The leader deleted the new upload, and all three copies
were removed.

The wrong guess was that every method is idempotent. Deleting twice is harmless only if nothing happens in between.

| Option | Verdict |
| --- | --- |
| A deadline in the request | Makes safety depend on clocks. |
| Remember each request's ID, as changes of names do | Needs records that expire, and a fence for older requests. |
| Name the generation to delete (built) | No new state for the common case. It costs a delete one linearizable lookup. |

A generation alone is not enough: a delete that was refused with 409 could succeed as a duplicate once the names were gone. So
the record also counts changes of its names.

## Other delayed calls

A review of every method for the same mistake found four more cases. None had been seen in a run; each has a scripted test.

| Call | What a late one did | Fix |
| --- | --- | --- |
| Surplus removal | After a timeout, an inventory made the copies count again. The order could then remove one that an upload or a release relied on. | The catalog commits the eviction as final, and repeats the order until it is confirmed. A token from the peer's inventory was rejected: appends would have had to invalidate it too. |
| Directory update | It added a removed credential, coordinator or gateway again. | Compare-and-swap on the directory's version, for one more Raft entry per change. |
| Name change refused for its bucket | That refusal alone was not recorded, so the duplicate applied once the bucket existed. | It is recorded with an attempt number. |
| Delete answered with 503 | It removed a later upload of the same, still stored content. Linearizable, but data loss to a user. | That upload changes the file's version. |

A connection that times out is now reset, so the kernel stops retransmitting its requests. That removes the observed source of
duplicates but not the possibility, so the fences stay.

The local checker had missed the first bug for three reasons: its proxy released old and new connections at the same moment, no
workload left a file alone after a slow delete and an upload, and a delete that was answered with 404 excused its file for ever.
With those changed, the old behaviour gave 1,831 wrong 404s and 8 removed copies in one 90 s run.

## A tombstone hid a later upload (503 with a reachable holder)

A gateway remembers recent deletes, so that peers cannot revive a file while the catalog is unreachable. It remembered only the
file ID. Content that was deleted, uploaded again through another gateway, and read during a catalog outage was unavailable.
This had been written down as a known cost, but it breaks promise 3. Tombstones now name the volume and the generation.

## The repeat

After the last fix, the same faults on 13 machines, with three gateways, gave no violation in 338,276 requests.
