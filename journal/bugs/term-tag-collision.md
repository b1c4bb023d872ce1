# Two terms with the same tag issued a generation twice

**Found by** a model that read the code. It takes a rollback and a collision of 24 random bits, so only a unit test shows it.

**Cause.** The tag alone said whether the current term had created a volume. A term with a lost term's tag took that term's volumes for its own, continued
their generations from the old state, and created the lost volumes' IDs again.

**Fix.** Each term records its first volume counter, and a volume is its own only from that counter on. The counter also grows with the time, by one in 4 s,
so it starts above those of a lost history. Both need catalog version 3.

**Test.** `TestTermWithTagOfLostTermRepeatsNoGeneration`.

**Still open.** If the lost history created volumes faster than that, its counter is ahead of the clock for a while. A term that begins then and draws the same tag (2^-24) repeats the
IDs of lost volumes (`TestTermWithTagOfLostTermRepeatsNoVolumeOfBurst`, an expected failure). An ID has 54 bits for both parts, and released peers fix its size.

**Why no rule closes it.** Uploads do not wait for witnesses, so a new term has only the old state, its clock and random bits. A snapshot repeats the first two, and random bits collide with some probability, so no rule is exact for every clock.
With a correct clock, the counter alone is exact only if it never passes the clock. That limits a shard to one new volume in 4 s, and a small archive's volumes have 1 MiB: ordinary uploads would be refused, to remove a risk of 1 in 16 million for each lost term.

**Rejected.** A tag from the clock would be exact with correct clocks. But machines that resume from a snapshot repeat their clock too, and would then collide almost always.

**Cost.** Half of the counter's range remains for volumes, about 500 million in each shard.
