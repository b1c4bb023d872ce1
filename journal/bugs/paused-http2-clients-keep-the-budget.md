# Paused HTTP/2 clients got others' requests refused for 30 seconds

**Found by** the model that fixed [the resets of paused readers](paused-http2-reader-is-reset.md). About 70 connections that stopped reading 250 responses each left other connections five requests at a time.

**Cause.** Every response sent its header at once, and one with a header may not be reset within the stall timeout. So the whole budget could become irreplaceable.

**Fix.** Responses that begin with more than they can send at once get half of the budget, besides each connection's reserve. The others wait without a header. A new request can replace those at
any time, starting at the largest connection of a sample, and they get `REFUSED_STREAM`, which clients retry. A larger budget, or a share for each connection, would only have raised the number 70.

**Test.** `TestClientWithinStallTimeoutGetsNoOtherRequestsRefused` now uses whole connections instead of streams that it built itself. It also requires that every paused response with a header completes.

**Cost.** While paused clients have that half, another connection receives five long responses at a time, and its other responses wait. One that pauses those five delays the rest until it resumes them.
