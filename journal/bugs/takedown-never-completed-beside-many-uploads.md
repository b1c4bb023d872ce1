# A takedown never completed while many multipart uploads were unfinished

**Found by** the promise checker, on all three seeds of a campaign on a busy machine. No release has it.

**How it showed.** Hundreds of takedowns had removed their files, but their clients kept repeating the request, and a request for such a receipt had no answer within 10 s.

**Cause.** [The last step](takedown-leaves-parts.md) read each unfinished upload's parts with a call of its own, one after the other. With enough uploads that outlasted every request, and each retry began again.

**Fix.** It scans each shard's uploads and parts once, a page for each call.

**Test.** `TestTakedownFindsUploadsWithOneCallPerPage`.

**Cost.** The gateway holds one record for each unfinished upload during the scan.
