# A starved gateway refused reads, and stayed in the pool

- **Found by** a model, in a run [at the archive's size](../full-size.md).
- **Symptom.** The host withheld half of one gateway's CPU time. For 20 s it refused 2,400 reads a second and answered `/healthz` with 200, while the seven others refused none.
- **Cause.** A delayed gateway with busy cores counted as saturated, and never as slow, so that its exclusion would not overload the others. Withheld time counts as busy.
- **Fix.** Saturation excuses a delay only while the gateway refuses no read. A gateway that refuses reads also reports that it is delayed, so in a shared overload all stay in the pool.
- **The first fix was not enough.** In the next run, a gateway with 65% withheld still refused 1,000 to 2,800 reads a second for minutes. Its neighbours refused none, but were 40 ms late, and its own state of overload cleared between refusals. It now counts a refusal for a second, and compares refusals with refusals.
- **Test.** `TestSaturatedGatewayThatRefusesReadsIsSlowUnlessOthersRefuseToo` and `TestGatewayThatRefusesReadsIsSlowBesideDelayedOnesUntilTheyRefuse`.
- **Cost.** The others take its share for 2 s or longer, until a third of them refuse reads. It refuses again for a few seconds whenever it returns.
