# A log store's second start without its database deleted its snapshots

**Found by** a model tester, after [the first fix](start-without-snapshots-clears-log.md). The store with the catalog's only copy started with an empty `log/`, with the real one, and with the first again. Its snapshots were then gone, and `restore` exited with 4.

**Cause.** A start deleted every file that no state named, with two exceptions. An existing database that knew nothing of a group was neither, nor was an old copy that still had one of its snapshots.

**Fix.** One rule replaces both exceptions: a start deletes a complete snapshot only if the group's log begins after it, or was relocated, and quarantines the others. A transfer's file has a suffix until it is complete, so that crashes do not fill the quarantine.

**Test.** `TestSnapshotsSurviveAlternatingDatabases`.

**Cost.** One rename for each snapshot. A crash just before a snapshot's commit keeps its file until the group's next snapshot.
