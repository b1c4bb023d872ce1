# Answers revealed an address, and another bucket's content

**Found by** a model tester of access control.

| Symptom | Cause | Fix | Test in `internal/e2e/namechanges` |
| --- | --- | --- | --- |
| The 202 of a pending delete named a gateway's address. | Only errors passed the redactor. | This message does too. | `TestPendingDeleteNamesNoAddress` |
| While the peers accepted no new files, a credential that is limited to buckets got 200 for another bucket's content, and 503 for other content. | Known content needs only proofs. | For such a credential, the leader refuses known content whenever it could not place a new file of that size. | `TestRefusalDoesNotRevealOtherBucketsContent` |

**Cost.** Such a credential cannot repeat an upload while the archive is full.

**What remains.** The duration still tells, and so does a failure that only one of the two paths has, such as a known file whose holders are all offline. Hiding
those would need a second copy of the content for each credential, which the copy limit forbids, or decoy writes on volunteers' links.

**Why the refusal has no fix.** `TestWriterCannotTellStoredContentFromNewContent`, an expected failure, has a file whose every slot is on a recently departed peer, in a cluster that accepts new files.
To reveal nothing, an upload of that content must get the answer that new content gets. These are all the ways to make them equal:

| Answer to both | How | It breaks |
| --- | --- | --- |
| 200 | Without writing a copy | An acknowledgement means three peers that have just stored or proved the file. The departed ones may have lost it. |
| 200 | With three new copies of the file | The copy limit |
| 200 | With copies under a file ID for each bucket | The copy limit for that content, and that equal content is stored once |
| 503 | For all content, while any file of the archive is in that state | Uploads, for as long as one volume's holders are away, which is normal among volunteers |

Each gives up more than it protects: the uploader must already have every byte of the file, and learns only that the archive has it.
