# Repairs from slow sources never ended, and blocked other work

**Found by** model testers, with `--uplink` limits and busy peers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A source under 8 KiB/s timed out for ever. | The leader's timeout of a batch assumed that rate. | It uses a lower reported rate, and doubles for a source after each timeout. | `TestRepairFromSlowSourceFinishes` |
| A part timed out after 5 minutes although bytes were arriving. | Up to 4 MiB for each transfer waited in the uplink. | After a read of over a minute, that source is read one chunk at a time for an hour. | `TestSourceThatExceedsPartTimeoutIsReadInChunks` |
| The destination accepted every part, and confirmed nothing. | It discards a partial write after 2 minutes without a part. | The gateway repeats an accepted part after 40 s without one, which works with peers of every release. | `TestCopyFromSlowSourceOutlastsWriteTimeoutOfDestination` |
| A repair stayed on a source of 100 kbit/s beside an idle fast one. | The policy took any free holder while the fast one had its four transfers. | A source under 600 kbit/s is not used while a busy holder would finish four times sooner. | `TestPlanRepairsWaitsForBusySourceInsteadOfVerySlowOne` |
| Four slow sources delayed an unrelated repair by 90 s. | Their waiting parts held all of the gateway's copy buffers. | Each source has a window of 4 MiB, taken before the buffers. | `TestSlowSourceDoesNotDelayCopiesFromOthers` |
| Completions to five slow downlinks did the same. | Parts that had been read held the buffers while they waited for their destination. | A part is read only while under 6 MiB wait for its destination. One whose read takes over 1 s does not count meanwhile. | `TestSlowDestinationDoesNotDelayCopiesToOthers`, `TestSlowSourceDoesNotOccupyItsDestination` |
| With 48 shards, repair reads took all request slots of a link, and clients got 503. | Nothing bounded them for one peer. | The same window admits at most 128 reads. | `TestCopiesLeaveRequestSlotsToClients` |

The leader cannot see the progress within a batch without a streamed response, so a slow source can still waste the attempts that teach the timeouts.

Many slow peers together have [their own limit](slow-peers-fill-copy-buffers.md).

**Cost.** All shards together read at most 4 MiB for each round trip from one source through one gateway. A slow transfer sends its destination up to 1 MiB more every 40 s,
and the gateway keeps that part in memory.
