# Takedown, and the index of names

## Problem

Withdrawing a photo could not be completed. A delete by hash failed while names referred to the file, and could not say which: the file's
shard has only opaque references, and the names are in the shards of their keys. The content could also be uploaded again at once.

## Finding the names

| Option | Cost | Result |
| --- | --- | --- |
| Scan each shard's objects | The dashboard's search did that at about a million names a second, and stopped there. For 200 million names in four shards it is about a minute for each hash (computed, not measured). | Fine for a rare takedown, but too slow for the error of `rm SHA256`. |
| Store the key in the existing record of each reference | No further write | Misses the names that lack their references after an accepted loss. |
| An index from file ID to name, in the name's shard | One more record for each object and part | Chosen. It also serves the dashboard, `find --sha256` and the dry runs. |

Quotas needed counters that earlier releases did not write either, so one pass builds both. Its cursor is replicated, and a change updates the index only
below the cursor. A shard without a cursor indexes nothing, so the stored commands of earlier releases apply as they did.

## Order

The first design removed the names and then deleted the file, which needs no new rule for deletes. It leaves the content readable for as long as names remain,
and after any crash in between. Instead, one command in the file's shard blocks and deletes it. Names are dangling for a moment, and reads explain that with 451.

Blocking only in the file's shard is not enough: a write adds its reference first and its name later, so a name can arrive after its shard was cleared.
Every shard therefore gets the block, and refuses names of the file. Its remaining names only become fewer, and its state machine decides that none is left.

A lift reopens the same race: a write can add its reference before the takedown, and its name after the lift. Comparing the reference's time with the lift's would rely on two clocks. The name's shard
instead refuses once with the takedown's number. The gateway checks that its reference still exists, and repeats the change with that number. Only content that was ever taken down pays for that.

## Who finishes

Gateways could find unfinished takedowns in their periodic sweep, but that takes minutes and costs gateways times shards. The leader of the file's shard has a
table of them, and asks one gateway. Every step is the same function, which the receipt's request also runs.

## Checks

All ran as real processes on one machine. The promise checker's three planted bugs (no block, versions kept, holders omitted) gave 22 to 37 violations each, and none without the bug.
Its last audit uploads every file again, so at first it reported the blocks as violations; it now lifts them before.
