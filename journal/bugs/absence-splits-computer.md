# A peer's absence made its computer count as several churn groups

**Found by** a model developer, by reading the code, and reproduced in a unit test only.

**Symptom.** Three peers of one computer declare different labels, and the second shares its labels with one of the two other computers. After the first peer had been offline once, the three were three churn groups, so one disk could have all three copies.

**Cause.** A computer takes the labels of one of its online peers. With the second peer's, the cluster had two groups, so every peer's own declaration applied, as in a trial. Nothing reversed that when the first returned.

**Fix.** While the computers lack one group, a computer takes the labels of an online peer that supplies it. That is checked whenever one of its peers changes.

**Test.** `TestReturnOfPeerRestoresItsComputersGroup`.

**What remains.** If two computers would have to change their labels at once, the cluster still counts as a trial.
