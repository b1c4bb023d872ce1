# Markers on slow links

**Problem.** [At the archive's size](full-size.md), a gateway's network saturated at 48,000 packets a second, and 55% of them were on links to peers. A gateway sent 13,600 segments with data to peers for 2,800 fetches a second.
A marker followed every 30 ms of bulk data. Below 47 kB/s that is every packet, and each marker costs an answer and two acknowledgements.

**Choice.** A marker follows no fewer than three packets, unless the message ends or waits for its turn. It announces no bytes that would take over 30 ms, so the receiver sets no timer that must expire.
Nothing changes from 142 kB/s, which is 1.1 Mbit/s. **So the gain is mostly that of the scaled benchmark**, whose uplinks have a median of 14 kB/s. Real links are that slow only if they are capped or yield to their household.

| `holdfast-lab household`, 4 gateways, 40 ms, one run each | Use of the uplink, before and after | Added delay, 95th percentile, ms |
| --- | --- | --- |
| `download`, 0.5 and 1 Mbit/s | 95.1 and 93.9%; 95.1 and 94.6% | 39 and 34; 18 and 17 |
| `household-call` | 55.9 and 55.9%; 56.2 and 55.9% | 66 and 75; 47 and 64 |
| `recovery` | 93.3 and 92.7%; 92.7 and 92.7% | 41 and 46; 21 and 21 |

The cost is a slower reaction to a household's call on such a link. Not built: larger turns, which would save more packets, but add their whole duration to the household's delay.
