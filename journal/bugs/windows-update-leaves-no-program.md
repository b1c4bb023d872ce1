# A power loss during an update on Windows can leave no program (open)

**Found by** a model tester, by reading. The peer then does not start until the volunteer renames `.holdfast-previous-*` back or downloads the program again. No copy is lost.

**Cause.** Windows can rename the file of a running program, but not replace it, so the update takes two renames. The interval is that of one rename, or up to 2 s if a virus scanner has the new file open.

**Attempt.** Windows protects only the last link of a running program ([a report](https://github.com/rust-lang/rust/issues/115856)). Commit `db80985a` therefore added a hard link, and tried one rename with POSIX semantics before the two.
It was reverted: the report is about deletes, no Windows was available to run it, and file systems without links would still need the two renames.

**Other options.** None was built, because each depends on behaviour of Windows that only a real one can confirm, and a wrong guess would break every update instead of a rare one.

| Option | Obstacle |
| --- | --- |
| `ReplaceFile` | It is the same two renames, with documented intermediate states. |
| `MoveFileTransacted` | It is deprecated, and needs NTFS. |
| One rename by a helper, after the old program has ended | The login's task and the page both run the old file, and the task's process must stay to supervise the peer. |
| A launcher that is never replaced | Existing installations name the program itself, so installing the launcher has the same interval. It is the likely fix for new ones. |

**Test.** `TestPathHasProgramAfterEveryStepOfWindowsUpdate` is an expected failure.
