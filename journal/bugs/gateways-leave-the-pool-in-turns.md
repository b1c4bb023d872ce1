# Healthy gateways left the pool in turns

- **Found by** a model, in runs [at the archive's size](../full-size.md).
- **Symptom.** With no fault, one to three of eight gateways reported `slow_gateway` at any time. The others served over 6,000 reads a second instead of 5,000, and 33 reads in 10,000 missed. After a surge, two stayed out for over 30 s while the others refused reads.
- **Cause.** Gateways near a common limit are late in turns, so each found its neighbours prompt. Its share then made the next one late. Each recurrence quadrupled an exclusion, which ended early only if a third of the neighbours were delayed at once. The fourth release used more packets, so on the same machines its gateways were probably all late, and stayed.
- **Fix.** A gateway reports a late round for a minute. An excluded gateway that is prompt returns as soon as any neighbour refuses reads.
- **Tests.** `TestGatewaysThatAreLateInTurnsStayInThePool` and `TestPromptExcludedGatewayReturnsWhenAnotherRefusesReads`.
- **Cost.** For a minute after a delay of over a third of the gateways, an impaired one leaves only once it refuses reads.
