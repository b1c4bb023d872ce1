# One volunteer in a second time zone limited every upload

**Found by** a model tester of churn. One of 41 peers declared UTC, and had 8 Mbit/s. It stored every file, and two thirds of the uploads got 503.

**Cause.** As soon as one accepting peer had a second zone or network, placement required it at any load, and the acknowledgement waited for it.

**Fix.** The acknowledgement needs three churn groups. A second zone or network is required only of peers that are under their load limits, have room and keep up with their writes.

**Tests.** `TestLonePeerOfSecondZoneStaysUnderLoadLimit` and `TestUploadsDoNotNeedLonePeerOfSecondZone`. In the tester's case, all 160 uploads succeed, with a median of 0.03 s, and the peer has 32 files.

**Cost.** An acknowledged file can be in one zone until its remaining writes end, and for good if the other zones lack capacity.
