# Wrong counts and stale values on two pages

**Found by** a model tester.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The file browser counted a directory as a moved, deleted or restored file. | A directory's marker is an object. | Only a marker's failure is counted. | `TestFileBrowser/keyboard` |
| The upload bar stood still while a large file was hashed. | It showed only sent bytes. | Hashing fills half of it. | `TestFileBrowser/hashing` |
| The volunteer's open settings showed "Saved" beside a stale quota. | The form was filled only when it opened. | It follows changes, unless it has unsaved edits. | `TestPagePausesMovesAndShowsProblems` |
| An absurd quota showed a JSON error. | The bytes exceeded 64 bits. | The fields have a maximum. | The same |

**Cost.** None.
