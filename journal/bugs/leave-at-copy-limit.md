# A leave never ended at the copy limit

**Found by** a model tester.

**Symptom.** With `--target 3 --spare 0`, a holder could not leave, although empty peers were online. With any limit, the same happened to a file's only holder in its third churn group.

**Cause.** A drop needs three other copies in three groups, and a release never freed a slot for the replacement.

**Fix.** A release at the limit evicts a copy whose group has another, under the guard of removals. `TestLeaveAtCopyLimitReplacesCopyOfDuplicateGroup` shows it.

**Cost.** The file has one copy fewer, and at least three, until the replacement is written.

**Still open for a limit of 3.** The leaving copy and three others are four, so one of the two promises must yield. A drop at two copies weakens the leave's guarantee, and a fourth copy breaks the limit, so the peer waits and names `--spare`.
That holds for every order of steps: at the moment of the drop, the leave's guarantee needs four disks with the file, and the limit permits three. A staged pack as the third copy would only hide the fourth from the count,
and a relay through the gateway's disk is no copy in a churn group. The wait is the one result that keeps both promises.
Refusing that limit in `init` would break existing scripts, and help no existing archive. `TestLeaveEndsWithCopyLimitOfThree` is the expected failure.
