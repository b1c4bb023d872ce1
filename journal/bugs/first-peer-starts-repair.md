# Bug: the first peer after a restart made all others offline

## Problem

`TestFilesSurviveRestart` counted up to 44 MB of repair after a restart of the whole cluster, in 3 of 4 runs with the race detector.

## Wrong guess

The stop can leave a file with three copies, below the default `floor` of 6. The test was therefore pinned to a `floor` of 3. It
failed as often, because undelivered copies already postpone a repair. The pin is gone.

## Cause

A log line at each repair showed six of eight holders as departed, 0.2 s after the first peer had started. A gateway settles about
6 s after its own start. Absent peers stay unknown while no settled gateway has a peer, so the very first connection made all others offline.

`cluster up` began to hit this when leaders started to wait 6 s for peers' positions: it started the peers only once the leaders answered.
A real archive has the same trigger when its servers return before their network.

## Fix

A gateway's first session starts a new incarnation, so the time for peers to connect runs from the first evidence that they can.
With that alone, the test passed 20 of 20 runs with the race detector, against 2 failures in 8 before.
Separately, `cluster up` no longer waits for the leaders of a reopened catalog before it starts the peers, which saves those 6 s.
