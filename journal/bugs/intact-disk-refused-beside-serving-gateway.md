# An intact disk is refused beside a gateway that serves

**Found by** a model tester, on real processes. It was a regression of [an earlier fix](new-gateway-copies-old-marks.md).

**How it showed.** A gateway was off while half of the peers restarted, and started without the catalog. It answered 503 for every file, beside a restarted gateway that served them. With its tombstones deleted, it served.

**Cause.** A confirmed gateway's mark replaced only a missing or old mark, not an unconfirmed one.

**Fix.** A complete copy from a confirmed gateway permits reads for this run. It advances no time and keeps the stored recent peers, so a later record still shows an old disk. The gateway does not offer that mark, which could otherwise return to its source.

**Tests.** `TestUnconfirmedDiskServesBesideConfirmedGateway` and `TestTwoOldDisksDoNotExemptEachOtherFromLaterRecords`.

**Cost.** None.
