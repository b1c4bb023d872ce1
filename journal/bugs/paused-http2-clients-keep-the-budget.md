# Paused HTTP/2 clients get others' requests refused for 30 seconds

**Found by** the model that fixed [the resets of paused readers](paused-http2-reader-is-reset.md). About 70 connections that stop reading 250 responses each leave other connections five requests at a time. It is open.

**Cause.** Every response sends its header at once, and one with a header may not be reset within the stall timeout. So the whole budget can become irreplaceable.

**Failed attempt.** Long responses that had begun got half of the budget, besides each connection's reserve. The others waited without a header, where a new request could replace them. No request was then refused.

A model tester showed that this was worse. With half as many paused streams, a visitor who had five paused videos got no header for a photo, even after the other clients had left, and finally a reset that
clients do not retry. Waking such a response when the budget is free would still leave it waiting during the shortage. A larger reserve would only raise the number 70. A refusal that clients retry is better, so the change was undone.

**Test.** `TestClientWithinStallTimeoutGetsNoOtherRequestsRefused`, an expected failure.
