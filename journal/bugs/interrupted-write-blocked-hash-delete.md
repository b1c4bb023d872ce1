# An interrupted write made a delete by hash answer 409

**Found by** a model tester. After a gateway was killed during uploads by name, the delete by hash of their content got 409 for 57 of 172, although no name had it. That lasted until the sweep, an hour later.

**Cause.** The killed write had left [a reference without a name](interrupted-write-keeps-purged-content.md). The delete took each reference beyond the file's versions for a write in progress.

**Fix.** If the name index has no object or part with the content, the delete lists the file's references, aborts those without a name, and decides again. The tester's script then had 204 for all 86.

**Test.** `TestInterruptedWriteDoesNotBlockDeleteByHash` fails without the fix.

**Cost.** A write of the content that is between its commits starts again, even if the delete is then refused. A delete of a file with versions makes one more call. Only the oldest 16,384 references are listed.
