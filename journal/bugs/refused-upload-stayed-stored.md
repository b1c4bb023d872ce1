# Uploads that were answered with `upload_refused` stayed stored

**Found by** a model tester who killed two of four peers during uploads. 18 and 25 of 64 refused uploads were readable 45 s later.

**Cause.** An acknowledgement waits until three churn groups know of the commit. If that failed, or the commit's own answer was lost, the gateway gave the code of a refusal.

**Fix.** Any failure after the commit was sent has the code `outcome_unknown`, unless the catalog has aborted the generation. The Go client reports that code too if one attempt may have stored the content and a later one was refused. Undoing the commit was rejected: it can fail like the commit itself, and could remove the same content of another client's acknowledged upload.

S3 has one code for both, `ServiceUnavailable`, which promises nothing about the outcome.

**Tests.** `TestAcknowledgementNeedsAnnouncementsInThreeGroups`, which expected the refusal, and `TestPutReportsRefusalOnlyIfEveryAttemptWasRefused`.
