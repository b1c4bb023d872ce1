# A gateway that was short of CPU blamed the uplinks

**Found** in the run on 128 gateways, and reproduced by a model tester with one gateway on a third of a core: hundreds of reads were refused for "saturated uplinks" that had no limit.

**Cause.** A fetch counted all time without a chunk as time in the holders' queues, also while the responses waited for the gateway. A read that had spent its deadline in
the gateway's own queue was starved after 10 ms.

**Fix.** That time starts again while reads wait 100 ms for admission, or when the fetch itself was not scheduled for 300 ms. Starvation takes at least 0.5 s.
The admission's signal alone left 70 refusals in a run, after the whole process had stood still for 2 s.

**Test.** `TestGatewayShortOfCPUBlamesNoUplink`. **Cost.** When CPU and uplinks are both saturated, only the CPU's queue refuses reads.

**Open, without a test.** The tester's script showed the fault once more, on 32 cores with a load average above 100, and in none of four further runs. Peers that are short of CPU may look like saturated uplinks; that is not confirmed.

## Small reads on slow uplinks

The promise checker had 38 small reads refused on uplinks of 5 Mbit/s, some after 0.5 s. A range of one chunk wastes nothing by waiting, so it now waits 5 s
(`TestSingleChunkOutwaitsAShortOverload`).

The gate that made these refusals was later [replaced](../admission.md). A gateway no longer names the uplinks as a cause.

## Its return

The [admission by queue](../admission-by-queue.md) named the uplinks again, and a model tester's script showed the fault in 6 of 6 runs. A holder reports its queue whether its uplink or a starved gateway causes it.
The refusal now names that queue, which is what was measured. The same reads are refused as before, and the gateway still cannot tell the two causes apart. `TestSlowHolderGetsNoReadDroppedAtBusyGateway` checks the wording.
