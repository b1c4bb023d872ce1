# Gateways kept a lost directory, and a restore undid revocations

**Found by** a model tester, on real processes.

**How it showed.** After the root group started from old disks, new credentials got 401 on every gateway. Lost ones were accepted, and could not be revoked, because the
root group did not list them. After a restore, a revoked token worked again and a closed bucket was public again, although a running gateway knew better.

**Cause.** Gateways took only a higher version within an epoch, and everything from a new epoch. Nothing ever went from a gateway to the root group. A directory did not
show whether a missing revocation had been lost or undone.

**Fix.** The directory lists revoked access keys, and counts each peer's and invitation's readmissions. That makes `MergeRevocations` right for any two directories, in any order. A
gateway applies it to every directory that it adopts. When the root group's current directory lacks one of its revocations, or differs without having a higher version, the
gateway sends its own. The root group adopts the revocations and exceeds the version, and every server follows it again. `restore` also asks the gateways first.

Gateways do not keep buckets' settings, so nothing can tell whether a public bucket was closed since. `restore` and a recorded rollback close them all, and list them.

**Rejected.** Adopting the lost credentials too: a gateway on an old disk would bring back one whose revocation no survivor knows. They get 401, and are created again.

**Tests.** `TestRootGroupAdoptsLostRevocations` in `internal/catalog`; `TestOneDirectoryWinsAfterOldDisks` and `TestRestoreKeepsRevocationsAndClosesBuckets` in `internal/e2e/rollback`.

**Costs and limits.** Public buckets must be opened again after every restore or rollback. The directory grows by one access key for each revoked credential. A revocation is still undone if no gateway's
disk and [no peer](revocation-returns.md) has it, and so is a credential's from before catalog version 3, unless a gateway of the backup's epoch answers `restore` (`TestRestoreKeepsRevocationsOfEarlierCatalogVersions`).
