# A peer's false confirmation counts as a copy

**Found by** a model's review of the documents, which list it as a limit. It is open.

**Cause.** The gateway believes a peer that says it has synced a file.

**Why no check closes it.** A peer can keep the bytes in memory until it has passed any proof or read-back, and discard them after the acknowledgement. Only later audits and reads can
expose that.

**Test.** `TestFalseConfirmationIsNoCopy` is an expected failure.
