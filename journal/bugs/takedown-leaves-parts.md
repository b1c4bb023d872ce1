# A takedown left an unfinished upload whose parts were the content (partly open)

**Found by** a model tester. The upload's completion was refused, but until then, or for seven idle days, its parts stayed.

**Cause.** A takedown finds names by the content's hash, and the hash of an upload's parts is first computed at its completion.

**Fix.** A takedown records the content's size. Before it is complete, a gateway hashes each unfinished upload of that size, and aborts those that match. That can outlast the request, and the receipt is pending meanwhile.

**The first fix was too narrow.** It skipped the uploads if the size was unknown, to save their reads. A second model tester showed that this also held after a purge or a lifted takedown, and the receipt still said `complete`. Without a size, a takedown now hashes every upload of several parts.

**Still open.** No fix exists for an upload that has only some of the parts, or gets them later: a hash says nothing about a piece of its content.

**Test.** `TestTakedownAbortsOnlyUploadsWhosePartsAreItsContent` and `TestTakedownAbortsUploadOfContentThatWasNeverStored`.

**Cost.** A takedown lists all unfinished uploads and their parts. For content that the archive does not have, it reads all those parts from the volunteers. It stays pending while a part that it must read is unreadable.
