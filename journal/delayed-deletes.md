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

## A tombstone hid a later upload (503 with a reachable holder)

A gateway remembers recent deletes, so that peers cannot revive a file while the catalog is unreachable. It remembered only the
file ID. Content that was deleted, uploaded again through another gateway, and read during a catalog outage was unavailable.
This had been written down as a known cost, but it breaks promise 3. Tombstones now name the volume and the generation.
