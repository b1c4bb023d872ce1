# A log store that started without its snapshots cleared its log

**Found by** a model tester, on real processes.

**Symptom.** The store with the catalog's only copy started once with `log/`, but with an empty `snapshots/`. After the snapshots returned, it deleted them, and `restore` exited with 4.

**Cause.** An absent snapshot counted as damage, and damage durably cleared the group's log. The next start removed the files as unused.

**Fix.** On disk, only another log replaces a log. A group without a usable snapshot counts as empty in memory, while its stored state keeps the log and takes the new fences. The first idea, to quarantine the whole database, would have lost the fences and emptied the intact groups too.

The same mistake had four more forms:

- The scrub dropped one snapshot before it had verified the other. It now verifies both first.
- A start with an old copy of `log/` deleted the current snapshots. They are now quarantined.
- A database that returned did not find its quarantined snapshots.
- A second damaged database replaced the first in the quarantine, although some groups had not been refilled.

**Tests.** `TestLogSurvivesStartWithoutItsSnapshots`, `TestSnapshotsSurviveStartWithAnotherDatabase`, `TestQuarantineKeepsEarlierOneWhoseGroupIsNotRefilled` and `TestRefillDeletesUnusableLog`.

**Cost.** A damaged log keeps its space until the refill ends. A read that finds damage waits for the verification of its group. The format is unchanged.
