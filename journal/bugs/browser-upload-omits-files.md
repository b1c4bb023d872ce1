# The file browser's upload of a directory omitted files

**Found by** a model tester of the clients, in Chromium on Linux.

| Symptom | Cause | Fix | Test in `TestFileBrowser` |
| --- | --- | --- | --- |
| The drop of a directory with a Latin-1 name stored nothing, and showed nothing or an error without a name. | Chromium gives such an entry an empty name, which resolves to its parent. So the page recursed without end, or one error ended the whole drop. | Each entry that has no name or cannot be read is a failure of the job, and the others are uploaded. | `unreadable` |
| A chosen file `notes\` became an empty directory, and `b\c` became `b/c`. | Chromium turns a backslash into a slash in `webkitRelativePath`. | The path's last element comes from the file's `name`. | `backslashes` |
| A file that had gone since it was chosen was stored as empty, and reported as uploaded. So was every file with an accent, if Chromium ran in the C locale, where a run of these tests showed it. | Chromium gives such a file the size 0, so the page never read it. | The page reads a file of size 0, which then fails. | `vanished` |

**Not fixed.** A page that printed everything that Chromium passes on showed no sign of these cases:

- The directory chooser omits each name that is not UTF-8, with everything under it. The job still reports that it has finished.
- Both the chooser and a drop omit symbolic links.
- The chooser shows a backslash in a directory's name only as a slash.

The job's note now names the omissions and recommends a drop, and they are listed as limits. `showDirectoryPicker` was not tried, because only Chromium has it, and only in a secure context.

**Cost.** None.
