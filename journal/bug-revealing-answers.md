# Answers revealed an address, and another bucket's content

**Found by** a model tester of access control.

| Symptom | Cause | Fix | Test in `internal/e2e/namechanges` |
| --- | --- | --- | --- |
| The 202 of a pending delete named a gateway's address. | Only errors passed the redactor. | This message does too. | `TestPendingDeleteNamesNoAddress` |
| While the peers accepted no new files, a credential that is limited to buckets got 200 for another bucket's content, and 503 for other content. | Known content needs only proofs. | For such a credential, the leader refuses known content whenever it could not place a new file of that size. | `TestRefusalDoesNotRevealOtherBucketsContent` |

**Cost.** Such a credential cannot repeat an upload while the archive is full.

**What remains.** The duration still tells, and so does a failure that only one of the two paths has, such as a known file whose holders are all offline. Hiding
those would need a second copy of the content for each credential, which the copy limit forbids, or decoy writes on volunteers' links.
