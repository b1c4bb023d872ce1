# A takedown left an unfinished upload whose parts were the content (partly open)

**Found by** a model tester. The upload's completion was refused, but until then, or for seven idle days, its parts stayed.

**Cause.** A takedown finds names by the content's hash, and the hash of an upload's parts is first computed at its completion.

**Fix.** A takedown records the content's size. Before it is complete, a gateway hashes each unfinished upload of that size, and aborts those that match. That can outlast the request, and the receipt is pending meanwhile.

**Still open.** The size of content that was never stored is unknown. Hashing every unfinished upload instead would read all of them from the volunteers for each such takedown. No fix exists for an upload that has only some of the parts, or gets them later: a hash says nothing about a piece of its content.

**Test.** `TestTakedownAbortsOnlyUploadsWhosePartsAreItsContent`. `TestTakedownAbortsUploadOfContentThatWasNeverStored` is an expected failure.

**Cost.** A takedown lists all unfinished uploads and their parts. It stays pending while a part of an upload of the same size is unreadable.
