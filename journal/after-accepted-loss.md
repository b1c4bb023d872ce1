# The remaining issues after an accepted loss

| Symptom | Fix | Rejected, by argument unless noted | Test |
| --- | --- | --- | --- |
| A forgotten file's only copy had read errors for 45 minutes. `recover --finish` ignored it, and the file answered 404. | `recover` lists damaged copies too, and verifies them itself. One that fails keeps the recovery open, and its peer awaited. | An earlier design refused this because one bad sector would keep the recovery open for good. `--force` now ends it. | `TestForgottenFileWhoseOnlyCopyIsDamagedIsNotAbsent` |
| Holders that had left in the lost time blocked repairs. After `--finish`, they also justified the eviction of real copies. | An excess of a file from before the loss expires its holders that no gateway has seen since. That replaces the exemption in the eviction plan. | Expiring only as many as the excess proves was built. It leaves the file at the limit, so the test's file stayed at two copies. | `TestHoldersThatLeftAfterBackupBlockNoRepair`, `TestHoldersThatLeftAfterBackupJustifyNoEvictionAfterRecovery` |
| The former holders refused a file whose delete was lost, so its upload got 503 in a small cluster. | If such an upload finds too few targets, it writes a new generation in another volume, with the catalog's [earlier rule](bugs/refused-generation.md). The old one dies only at the acknowledgement. No tombstone is read. | Letting `recover` upload it covers only unrecorded files. | `TestFileWhoseDeleteWasLostCanBeUploadedToFormerHolders`, `TestNamedFileWhoseDeleteWasLostCanBeUploadedBeforeRecover` |
| Each loss put the placement numbers 8.5 minutes ahead of the clock, so a later loss that discarded it started below them. | The step is 64, or half a minute, unless the base is far ahead. | A faster clock: peers store 32 bits. Raising numbers to those that peers list: they do not list the fences of dropped volumes. | `TestLossSkipsPlacementsOfLossesMinutesEarlier` |
| Any `--shards` passed if none of 32 peers had a file. | Peers are asked until 32 have files, and the count must fit more files than any other. | | `TestRunningGatewayFollowsShardCountOfSecondRestore` |
| An upgrade in mid-recovery left the credentials valid. | It suspends them before it raises the root group's version. | | `TestStoredClustersOpen/v3-recovering` |

## What no program can decide

**Absent holders without an excess.** The backup lists three holders that are offline, and two other peers have copies, within a limit of five. In one history the three have left. In another they are asleep with
their copies, and repair added two. The disks that answer are equal in both. A further copy breaks the limit in the second, which is an ordinary night. So they keep their slots until they expire
(`TestHoldersOfBackupKeepSlotsWithinLimitUntilTheyExpire`). With an excess, the record is known to be outdated, and durability wins: if one of the expired holders still has a copy, repair can pass the limit until it returns.

**Only lying holders are online.** Stored copies authenticate their content, but not their volume or generation, and every release has written them so. Two liars alone are like two honest peers with the only copies, which
must be recorded. They decide only the numbers: the content is verified, and the honest copies go only after the recorded generation has `floor` copies, read back in three churn groups
(`TestLocationThatTwoHoldersDecidedLeavesFloorCopies`). No answer is wrong. The liars then hold two of the file's slots, as they can of any file.

**Losses within a minute of each other.** If the later discards the earlier together with every server, only the clock orders their numbers, at two a second. A peer then refuses or ignores some requests of the new history,
until their repetitions have raised the number. This was not run; it follows from the peer's rules. It removes no copy, but a surplus copy can outlast its eviction.

## A model's review

A model that wrote none of this did not refute the three cases. It did show the excess that the first one admits, in the shard leader's simulation. Of three holders in a backup, one has left and two are offline with their
copies. All three expire, and repair makes a fifth copy at a limit of four, although no disk was lost. The excess ends when they return (`TestRepairAfterAcceptedLossPassesLimitOnlyUntilHoldersReturn`).

The rule stays, and the README's limits now state it. Expiring fewer holders would not keep the promise: the wrong ones can be chosen, and copies of the lost time on offline peers are not counted at all.
Only stopping every repair until each peer has returned or expired would keep it, which leaves files on one or two peers for three days. A surplus copy loses nothing.
