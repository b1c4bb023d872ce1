# A log store that starts without its snapshots clears its log (open)

**Found by** a model tester, on real processes.

**Symptom.** The store with the catalog's only copy started once with `log/`, but with an empty `snapshots/`. After the snapshots returned, it deleted them, and `restore` exited with 4.

**Cause.** An absent snapshot counts as damage, so `discardSnapshots` durably clears the group's log, without a quarantine. The next start removes the files as unused.

**Fix.** None was tried, for lack of time. On opening, the store could take absent snapshots from `log.damaged/snapshots/`, and otherwise quarantine the database. `quarantineDatabase` must then no longer assume that a database without snapshot files has no log.

**Test.** `TestLogSurvivesStartWithoutItsSnapshots`, which is expected to fail.
