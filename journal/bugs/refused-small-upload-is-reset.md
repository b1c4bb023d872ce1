# A refused small upload on a slow link got a reset instead of its status

**Found by** a model tester of the links, as a regression of 19e425c9. Python's `http.client` sent 65,000 bytes at 1 Mbit/s with an expired URL, and raised `BrokenPipeError` instead of reading the 403.

**Cause.** `httpbody.Reader.Finish` reads an unneeded short body for 100 ms, and then extends the read deadline so that the server discards the rest. The read loop treated that timeout as a failed connection, and closed it while the body arrived.

**Fix.** After a timeout, `discardRest` still discards, until the handler's latest read deadline. A stalled upload's deadline has passed, so its connection closes at once.

**Test.** `TestSmallUploadIsDiscardedAfterExtendedReadDeadline`.

**Cost.** Such a connection stays open for up to the stall timeout, as with net/http.
