# One holder with a read-only disk made every repeated upload of its files fail

**Found by** a model tester of the operator's tools. After an election, a file with three online holders, one of them read-only, got 503 in 12 of 12 uploads, although slots and peers were free.

**Cause.** The holder proved its copy, so the gateway wrote no other. It could not store the acknowledgement's mark, of which three are required, and the retry chose it again.

**Fix.** The leader remembers the holders that made an acknowledgement fail, and omits them from an upload's targets while they lack the file's mark. If such a holder accepts no writes,
the commit fails with `CodeAborted`, so the gateway starts again within the request, and a confirmation is refused, so the client sends the content.

**Tests.** `TestUploadReplacesHolderThatCannotStoreMark` and `TestHolderThatCannotStoreMarkCostsNoCopyAtLimit`.

**Cost.** The first such upload of a file takes 2 s more, and writes one more copy. A file without a free slot still gets 503, because the read-only copy cannot be removed.
