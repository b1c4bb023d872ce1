# The advice for a dangling version purged its key's object

**Found by** a model tester. After an accepted loss, `recover` reported a retained version without a file. The manual said to delete it with `rm --purge`, which also ended the key's intact object.

**Cause.** Neither the manual nor the report named `--version`.

**Fix.** Both now give the command for an object and for a version, and say what a purge without `--version` ends. It costs nothing.

**Test.** `TestAdviceForDanglingVersionKeepsItsObject` runs the command that the report prints.
