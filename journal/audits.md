# Which copies to count

**Problem.** The leader believed inventories, and audited one random copy per second. With mock peers on a fake clock:

- A peer that listed other peers' volumes became their holder, counted as a copy, and took a slot.
- A peer that returned wrong bytes, "not found" or an error for every read left files with two readable copies after five
  minutes, with `floor` 3. After "not found", its next inventory restored the copy. After wrong bytes, repair chose the same
  peer, because a partial holder needs no slot, and its acknowledgement cleared the mark. An error was not recorded at all.

## Options

1. **Read back all volumes of a peer that fails once.** Not built: one rotten sector would cost up to 500 GB of a home uplink.
2. **Remove the peer's holders.** Not built: a wrong verdict would destroy good copies.
3. **Sample, then stop counting** (built). One file per second is read from a suspect. A distrusted peer's copies keep their
   slots and remain sources, so a wrong verdict costs only repair traffic. Unexpected copies in an inventory are sampled before
   they are recorded. In the three cases above, all 200 files had three readable copies within five minutes.

Timeouts are not failures: background reads yield to foreground reads, so counting them would start repairs on overloaded peers.
Failures must last four heartbeat intervals, because a suspended peer stays online for three.

## A peer that ignores reads

That rule left a peer that answers pings and no reads counting for ever: its test still had files with two usable copies after ten minutes.

1. **Count an audit's timeout.** Not built: it distrusts a busy peer, and every peer behind a stalled gateway.
2. **Read one byte first** (built). A response of at most 256 bytes overtakes all bulk data, so only the disk and the route can
   delay it. A ping on the same route then rules out the route. The first version used an empty `Locate` for that, which a peer with
   a blocked store would not answer either. It costs one more call per audit, about one per second and shard.

The test has a busy peer and a stalled route too, and neither causes a copy. Distrusted peers are now the last sources of a
transfer, because a gateway waits five minutes for a source before it tries the next.

## Other faults that the same tests found

| Fault | Before | After |
| --- | --- | --- |
| Six expired holders return at the limit. Each decided on the same volume version, so one succeeded per round. | 7 copies after 3 s and 20 verifications | 3 copies, at most 6 verifications |
| A partial holder refuses writes or its drop, and stays the preferred destination. | 2 copies after a day | 3 copies |
| The last source leaves during a repair. Cancellation discarded the staged files. | 0 reachable copies | the finished batches are activated |
| An owed file has no source. It blocked the completion of later files. | 3 copies on 5 online holders | at least 5 |

The startup test's first disk model also charged a seek for the size of an open file, and gave 10.15 s against the bound of 10 s.
That call reads no disk, so the model now omits it. The peer's startup itself is unchanged, and is linear in its volumes.

## Choosing the peer first

Audits first chose a random copy. `TestPeerThatFailsAuditsStopsCountingAndGetsNoVolumes` then failed in 1 to 2% of runs: its faulty peer held 15 to 17 of
600 copies, and was not distrusted within five minutes. Audits now choose an online peer and then one of its copies. A peer that holds much is audited less often
than before; scrubbing, not auditing, is what finds its bit rot.

## A budget for each peer

One whole copy a second and shard made each of 24 idle peers send 15 GB a day. An audit now reads one chunk, which is authenticated by itself, and
each peer has a budget of 32 MiB a day over all shards: 512 audits. That cannot find one hidden loss among 50,000 copies quickly, and neither could the old
rate at the archive's size (16 shards, 30,000 peers: 46 audits a day each). So half of the audits go to files at the floor, where a hidden loss matters.
