# Behind HAProxy, a failed backup looked complete over HTTP/1.0

**Found by** a model tester of the clients. The coordinator was killed during `curl --http1.0`, which exited with 0 after 1 MiB.

**Cause.** HTTP/1.0 has no chunks, so the [earlier fix](stop-truncates-download.md) showed the failure only by a TCP reset. HAProxy turns that into an orderly close.

**Fix.** For HTTP/1.0, the gateway writes the backup to an unlinked file in its spool directory, and sends it with its length. A failure of the backup gets its status.

**Rejected.** Refusing HTTP/1.0 would break `holdfast backup` through nginx's defaults, and a released client cannot be told from curl. A rule in the HAProxy example would not cover other proxies.

**Other responses without a length** mark their own end: S3's XML has a closing tag, a check ends with its report, and the download page with its link. `/metrics` has no such mark, and relies on the reset.

**Test.** `TestBackupForHTTP10HasLengthOrErrorStatus`.

**Cost.** Over HTTP/1.0, the disk space of up to two backups, which no budget counts. The first byte waits for the last, so a proxy's timeout can end a long backup.
