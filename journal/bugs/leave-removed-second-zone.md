# A leave removed the last copy outside one time zone

**Found by** a model tester.

**How it showed.** The only holder in a second zone left, while two empty peers of that zone were online. In the first zone's night, 20 of 20 files were unreadable.

**Cause.** A release required only three churn groups, which three networks of one zone satisfy.

**Fix.** A release first replaces a copy that is a file's only one outside one zone or network. It goes on without that if no online peer or no slot can take the copy.

**Tests.** `TestLeaveKeepsSecondZoneWherePeerCanSupplyIt`.

**Cost.** Such a leave copies those files once.
