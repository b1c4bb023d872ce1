# Failed backups left their exports open

**Found by** a model tester of the links. After 16 failed backups, every backup got 503 "group 1 has 16 open exports" for up to 2 minutes.

**Cause.** An export ended only with its last chunk or at its idle timeout.

**Fix.** A backup that fails or is cancelled, and each failed attempt to fix the views, calls `CloseExport` for its exports.

**Test.** `TestFailedBackupsCloseTheirExports`.

**Cost.** A new link method. An unreachable coordinator delays the backup's error by up to 2 s. The idle timeout still ends the exports of a killed process, on an older coordinator, and those whose `BeginExport` response was lost.
