# After a pause, a gateway served a file whose last name's delete had answered

**Found by** a model tester, who paused all servers for 7 seconds beside deletes without retention. Reads by hash that began after a 204 got 200. The presumed cause was a release of the reference that had failed unnoticed.

**Cause.** [The simulation of names](../name-simulation.md) showed that bug, and a second one. The file was deleted, and the leader did not wait for the gateway, whose lease had lapsed. The pause had made all of the gateway's calls for leases time out.
It took that for an outage, in which it serves cached locations without asking the catalog. On real processes of `67e65ec4`, 10 of 120 files were served. Each of those deletes took 7.0 or 7.1 s, less than the timeout of a release, so the script showed the second bug.

**Fix.** A call that has lasted for its timeout no longer counts as a failure. The count of checks without a renewal omits pauses, and finds a silent coordinator within the same 2.5 s.
The script then served 0 of 240 files, and the simulation showed the symptom in 1 of 2,000 seeds instead of 39, although that run also had long delays.

**What remains.** A gateway without a lease still uses its cache if the leader does not answer within half a second. Only a delete by hash and a takedown await every gateway.

**Test.** `TestTimeoutOfCallIsNoFailureBeforeTheChecks`.
