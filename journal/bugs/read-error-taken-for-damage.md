# A passing read error destroyed a copy, or stopped it from counting

**Found by** model testers of the peer and of the core, with injected `EIO` and an unplugged drive.

**Cause.** The pack store treated every failed read as a checksum mismatch. Start-up erased the record of a synced copy, a compaction wrote a stale
buffer over a copy, and a read answered `CodeCorrupt`, which the catalog remembered for good. A review of every path that discards bytes found more:

| Path | Fault |
| --- | --- |
| Completion of an index from its copy | A read error omitted the record, and the extent was reclaimed. |
| Drop, and the end of a leave | A copy that was marked as damaged counted as absent. |
| Activation and append | They overwrote a pack that another program had put back. |
| Reload | It compacted a pack that was still being copied into place. |

Hole punching, removals, the replacement of a copy and the deletion of staged files were already safe.

**Fix.** `isDamage` accepts only a mismatch or a short file. A load that meets another error writes nothing, serves what it can read, and is repeated.
A failed read answers `CodeUnavailable` and is repeated in the background; the copy leaves the inventory only if it fails again on a disk that passes its probe,
and returns once verified. Marking the record of an unverifiable copy as damaged at start was considered, but it could supersede an intact copy.

**Tests.** `TestOneFailedReadDestroysNoCopy`, `TestUnpluggedDriveDamagesNoCopy`, `TestCopyCountsUnlessItStaysUnreadable`, `TestReturnedPackIsNotOverwritten`,
`TestPackThatIsBeingCopiedBackIsNotRewritten` and `TestLeaveKeepsDamagedCopy`.

**Cost.** A pack is not compacted while one of its copies is unreadable. Each new extent costs one `fstat`.
