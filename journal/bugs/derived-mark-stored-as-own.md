# A deleted file answered 503 or 200 after every run of `recover`

**Found by** a model tester of `recover`, with real processes, as regressions of [two](tombstone-ignores-recorded-mark.md) [fixes](replaced-generation-ignores-marks.md) that made recorded marks count.

**Symptom.** After two restores, a run saw one marked copy of a deleted file's first generation and one copy of its second. Later runs had every MAC, but the file answered 503 and `fsck` exited with 8.
If a run in between had recovered the second generation, the file stayed readable.

**Cause.** `recover` derives the later generation's mark from the earlier one's, and the shard stored it as the later one's own. Only the earlier generation's MAC can follow that mark, so no delete ever did.

**Fix.** The command names the source generation, and the unconfirmed record stores the mark under it. The mark keeps the later generation only while the source has no record and no delete after the mark.
Discarding derived marks would be simpler, but an old MAC could then remove the last copy of a file whose marked copies are damaged or overwritten.

**Tests.** `TestDeleteAfterMarkCoversGenerationWithDerivedMark` in `internal/e2e/recovery`, and `TestDerivedMarkHoldsOnlyForLastKnownCopies` in `internal/catalog`.

**Cost.** If the marked generation has a verified copy on record, the later one's MAC removes the later copies. The file then answers 503 until a marked holder returns.
