# Detecting a rollback of the catalog

**Problem.** After a restore, or a start of two coordinators from old disks, the catalog answered 404 for acknowledged files, reused their volume IDs and
removed their copies. `fsck` exited with 0. A restore at least announces itself; a majority of old disks is a valid Raft quorum.

The design (`cfa96a2`) separates safety from detection, because the evidence may be offline for days. It was chosen by reasoning, not by measurement.

**Safety needs no detection.** Every leader assumes that its term follows a rollback. New volume IDs carry a random tag of the term. In older volumes,
generations and placement numbers continue from values derived from the time, and the skipped generations are unknown, not dead, so nothing removes them.
The first release did this only in `restore`.

| Evidence | Decision |
| --- | --- |
| A gateway's last position: term ID and change count | Used. The shard records where each term ended. A new leader withholds "absent" for up to 1 s, until the gateways have reported. |
| Two peers that each return an intact file that was never recorded | Used. It survives a restart of every server. |
| One peer's listing | Rejected. A peer can list a deleted file that it kept, under any volume ID. |

A detected rollback gets the treatment of a restore: absence is answered with 503 until `recover` has run and, for hashes, every unexpired peer is inventoried.

Costs:

- Uploading known content or copying a name leaves no trace on the peers, so any earlier file may have lost references. It outlives its last name.
- Until evidence arrives, a forgotten file answers 404. If only names were lost and every gateway restarted, none arrives.
- The numbers rely on clocks that do not go back.

Missed at first:

- Gateways ignore lower directory versions, so a revocation after a rollback of the root group had no effect. They now apply such revocations (`c890be9`).
- Within one volume, `recover` chose the earlier generation, whose merge the catalog must refuse. A verified file on too few peers answered 404 once the recovery ended (both `c2a0b37`).

"Safety needs no detection" later proved wrong for references and pending uploads; see [the witnesses](bugs/removals-before-detection.md).
