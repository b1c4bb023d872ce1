# Calibrating the trace generator

## Problem

Tests, the demo and benchmarks need churn that matches the archive's description: sessions of about 6 h, a third of the peers
offline each night, and 20% leaving in one evening hour. The recorded traces cannot be distributed and have at most 2,081 peers.
Their largest hourly departure is also far too small or comes from flapping. A policy that is tuned on perfectly regular habits
would look better than it is, so the generator also needs behavior that history does not predict.

## Choosing the statistics

"20% leave in one evening hour" has several readings. The first statistic was the share of the peers online at the start of an
hour that depart within it. It gave 36.8% for the reference trace `synthetic-evening` and 39.8% for the phone trace, whose
sessions last minutes and whose online count falls by only 31% over the whole day. It measures flapping, not the loss of copies.
It was replaced by the net fall of the mean online count in one hour. "A third offline each night" is read the same way, as the fall
from the daily peak to the trough.

## Calibration

Each row is one 60-day trace.

| Trace | Median session | Nightly fall | Worst hour's fall | Stable | Monthly turnover | Online share of members |
| --- | --- | --- | --- | --- | --- | --- |
| `synthetic-evening`, 1,000 peers | 6.5 h | 40.6% | 29.1% | 5.3% | 12.4% | 47% |
| First parameters, 5,000 peers | 6.9 h | 36.3% | 21.0% | 5.0% | 10.9% | 59% |
| Shorter irregular sessions, more interruptions, evening deviations of 0.2 h | 5.7 h | 34.8% | 24.2% | 5.2% | 10.5% | 57% |
| Chosen: in between, evening deviations of 0.28 h; 30,000 peers | 6.0 h | 34.5% | 20.2% | 5.0% | 10.3% | 57% |

The generator follows the archive's description, not `synthetic-evening`. That trace is harsher: fewer members are online, its median
absence is 5.4 h against 2.8 h, and its evening fall is half as large again. Results on generated traces are therefore the more
optimistic, and a policy comparison should report both.

## Structure

A peer's sessions are its activity minus its absences: the time outside its membership, its ISP's outages, and holidays. Each
feature is then one list of intervals. Half of the peers have no daily habit. They keep the nightly fall at a third although
most habits end in the same hour, and they are the peers that a forecast helps least. Activity starts before the trace does, so the
first day is in a steady state. 30,000 peers over 60 days are 2.7 million sessions; generating them takes 0.7 s and sorting their events 1.5 s.

Not modeled: outages of a whole zone, daylight saving time, ISPs that span zones, growth of the membership, and newcomers that leave
sooner than old members.
