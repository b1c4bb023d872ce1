# A resumed `get` wrote into another run's finished file

**Found by** a model tester of the clients. One run was suspended, a second finished, and the user edited the file. The first then overwrote the edit.

**Cause.** Both runs had the same partial file open, and the second renamed it to the output.

**Fix.** A run locks its partial file. One that finds it locked uses a private one.

**Test.** `TestOverlappingDownloadKeepsFinishedFile`.

**Cost.** The second run downloads from the first byte, and cannot be resumed. A filesystem without locks keeps the old behaviour.
