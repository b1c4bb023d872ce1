# fsck reported what it had not checked

**Found by** model testers of the operator's tools.

**Symptom.** `fsck --report` wrote `pass` for a destroyed file of which it had read no copy, when the holders returned during the run.
A gateway's restart made half of 40 intact files `lost` and `fail`.

**Cause.** The reads used the roster from before the verification, and the classification the roster from after it. A copy had two outcomes, so any failed read was a bad copy.

**Fix.** Each holder is classified once. A copy is good only if it was read back, and bad only on evidence: the gateway saw wrong bytes or a denial, or the peer or the
catalog lists it as damaged. Any other copy is absent if its holder has left, and otherwise `unread_copy`. A file with such a copy and no good one is `unverified`, with exit code 4.

**Tests.** `TestVerificationCallsNoUnreadCopyBad`, `TestHolderThatLeavesDuringVerificationIsAbsent`, `TestHolderThatReturnsDuringVerificationDoesNotCount`, `TestFixityPassesOnlyVerifiedOrEmptyObjects`.

**Cost.** One new field in `CopyFilesResponse`, and two new problems. Through a gateway of an earlier release, newly found damage can show as `unread_copy` until that gateway's report reaches the catalog.
