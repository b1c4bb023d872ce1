# A file stays over the copy limit beside an unconfirmed copy

Open. A holder goes offline during a write or a removal, so the leader cannot tell whether it has the copy. If it has, and an expired holder returns, the file can stay over the limit until the first holder returns or expires. At a limit of 3, the leader simulation keeps 4 copies. At a limit of 4 in distinct churn groups, the excess ends at once.

**Cause.** `leavesEnoughCopies` refuses a removal that could leave fewer than three copies or churn groups. That is deliberate: when the unconfirmed slot counted as a copy, a return could leave two. It was listed as a limit, but a model tester noted that it breaks [promise 4](../../docs/design.md#promises). The simulation's oracle allows it by `dependsOnUnconfirmedCopy`, so no seed reports it.

**Fix.** None is known. The leader receives the same messages whether the slot is filled or empty, and a removal is safe only in the first case. Either the promise must name this exception, or the file must risk having two copies.

**Test.** `TestExcessEndsWhileUnconfirmedHolderIsOffline` is an expected failure.
