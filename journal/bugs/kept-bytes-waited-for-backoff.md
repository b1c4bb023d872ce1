# Kept bytes outlasted their need by up to 32 s

**Found by** seed 2834 of the random fault simulation, in one of 1,200 runs of new seeds.

**Symptom.** A dead generation was still on an online peer 10 s after a repair had returned its content to `floor`.

**Cause.** A removal that the guard refuses fails, and backs off. Only a change of a peer ended that backoff, and the last one preceded the record of the new copy.

**Fix.** The backoff also ends when a file whose bytes the holder may keep gains a copy on record. Any change of the volume would have been simpler, but each upload would then repeat the holder's listings.

**Test.** `TestKeptDeadGenerationIsRemovedAsSoonAsFileReachesFloor`.

**Cost.** One intersection for each holder, at each visit of a volume with such a request.
