# A move synced only the last directory that it created

**Found by** a model reviewer, by reading the code against fsync(2).

**Symptom.** A peer's move to `D:/a/b/c`, of which only `D:/` existed, synced the entry of `c` and then deleted the
source. A power loss could drop the entry of `a` or `b`, and every copy with it. ext4 hides this, because it commits
directory changes in order. No loss was observed.

**Cause.** `os.MkdirAll` syncs nothing, and each caller synced the levels that it expected to be new.

**Others of the kind.** `cluster up` created the directory of its only key in that way. A log store moved snapshots into a new
`damaged` directory before it synced that directory's entry. The gateway's update store and the desktop's login item
synced no level.

**Fix.** `fsutil.CreateDirectory` and `pebbleutil.CreateDirectory` sync each new entry, and the linter refuses `os.MkdirAll`
outside caches, the spool, downloads, tests and the lab.

**Tests.** `TestMoveSyncsParentOfEachNewDirectory` and `TestCreatedDirectoriesSurvivePowerLoss`.
