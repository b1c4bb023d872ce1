# A log store never deleted a group that had moved

**Found by** the model that wrote the store, and listed as a known issue.

**Symptom.** The first gateways of a growing archive kept a copy of every shard for ever, including the names that were deleted later.

**Cause.** A retired store's log leads coordinators with old disks to the new stores, and nothing else did that for certain.

**Fix.** After 5 minutes, the leader has the store replace the log with a relocation: an applied position and the new stores. The simulation already empties retired stores, but only while nothing can
fill them, and a plain deletion would have been weaker than the log in three ways. Each has a rule:

- An operator could confirm old disks while the successors are silent. A cold start now asks the relocation's stores, and refuses a log that ends before it.
- A deposed leader could refill the store from before the move, which makes it an old disk. The store refuses a snapshot from before the relocation.
- The log could be the only copy of changes that an accepted loss or a fork dropped. The leader deletes only a log that ends in its applied history, and that every current store has. The request names
  that end, so a delayed one cannot empty a store that was chosen again.

**Tests.** `TestRetiredLogs` in `consensus`, and `TestDeletedLogIsRefilledOnlyFromAfterItsRelocation`.

**Cost.** A new method and field. If every coordinator and every current store is destroyed, a retired store no longer offers its outdated copy to `restore --accept-loss`.
