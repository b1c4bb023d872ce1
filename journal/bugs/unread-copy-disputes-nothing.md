# A gateway's restart made `recover` remove the copies of a disputed generation

**Found by** a model tester, on the fixes of [forged generations](forged-generation.md).

**Symptom.** Five holders had a generation whose delete had no MAC. The only gateway restarted during `recover`, which then recorded the later generation and removed the five copies.

**Cause.** A read that no gateway answered counted as a missing copy.

**Fix.** A listed copy disputes a later generation unless its read shows that it is damaged or absent.

**Test.** `TestCopiesThatNoGatewayReadsDisputeLaterGeneration`.
