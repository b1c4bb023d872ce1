# After an accepted loss, a complete takedown's content was served

**Found by** a model tester of the operator's tools, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A takedown from the backup was repeated, and reported as complete. In the next outage of the catalog, two of three gateways served a copy from the lost time. | The repetition recorded a delete of the unrecorded copies, but the stage stayed complete, so no gateway got or confirmed it. | The file's shard starts the takedown again under the next number, at its first repetition after a loss. It does the same if it receives a complete takedown that it has missed. |
| After a mixed loss, `takedown --list` called 20 takedowns complete, and 10 to 13 of their files were served. | The list is that of shard 0, and nothing gave the older shards a complete takedown. | A loss makes shard 0's leader resume each complete takedown. It is listed as pending until every shard has it. |

A resumed takedown deletes only the recorded generation, which precedes it. The lost time may have lifted it and stored the content again, so `recover` keeps unrecorded copies until a client repeats it.

**Tests.** `TestRepeatedTakedownAwaitsGatewaysAfterLoss` and `TestTakedownThatOnlyOtherShardsKeptIsResumed` fail without the fix. `TestTakedownStartsAgainIfGatewaysHaveNotConfirmedItSinceLoss` has the catalog's rules.

**Cost.** After a loss, each complete takedown costs one read of every shard, and one command.

**What remained** is in [the next bug](inherited-takedown.md), whose rule replaces these two cases.
