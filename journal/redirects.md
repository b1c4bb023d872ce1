# The hop between gateways

Code: `internal/gateway/read/route.go` and `internal/gateway/redirect`. [Reads](../docs/reads.md#owners) has the rules.

## Problem

With G gateways, (G − 1)/G of a plain client's bytes passed from the block's owner to the client's gateway. That was 22% of the gateways' CPU time, and doubled their traffic.
The target was 0.25 bytes between gateways for each byte that browsers read.
