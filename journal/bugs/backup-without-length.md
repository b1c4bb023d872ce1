# Behind HAProxy, a failed backup looked complete over HTTP/1.0

**Found by** a model tester of the clients. The coordinator was killed during `curl --http1.0`, which exited with 0 after 1 MiB.

**Cause.** HTTP/1.0 has no chunks, so the [earlier fix](stop-truncates-download.md) showed the failure only by a TCP reset. HAProxy turns that into an orderly close.

**Fix.** Over HTTP/1.0, the gateway streams a backup only to package `client`, which verifies the trailing SHA-256. Any other request gets 400 with the remedy. The released client has no header of its own, so it is recognized by Go's `User-Agent` together with an `Idempotency-Key`.

**Failed attempt.** 47c08016 wrote the backup to disk first, to send its length. A model tester of the links showed that nginx's default timeout then ended every backup of over 60 s, and that a nearly full disk failed it.

**Rejected.** Refusing all of HTTP/1.0, or requiring a new header, would break the released `holdfast backup` through nginx's defaults. A rule in the HAProxy example would not cover other proxies.

**Other responses without a length** mark their own end: S3's XML has a closing tag, a check ends with its report, and the download page with its link. `/metrics` has no such mark, and relies on the reset.

**Test.** `TestBackupOverHTTP10StreamsOnlyToClientThatVerifiesIt`.

**Cost.** curl behind nginx's defaults needs `proxy_http_version 1.1`, as does a Go client whose `User-Agent` is replaced. Another Go program that sends an `Idempotency-Key` is taken for the client, and relies on the reset unless it verifies the checksum.
