# A gateway that started alone expelled a readmitted peer

**Found by** a model tester of [the peers' records](gateway-restart-without-servers.md).

**How it showed.** A gateway was down while a peer was revoked and readmitted, and some peers were offline from the readmission on. The gateway started before the other servers, took the revocation from their records,
and refused the peer, whose process ended.

**Cause.** A refusal for a revocation was final even from a directory that no server had confirmed.

**Fix.** Such a gateway still admits no revoked peer, but answers with a code that makes it try again.

**Test.** `TestUnconfirmedRevocationLetsPeerRetry` in `internal/hub`.

**Cost.** A revoked peer keeps dialing until a confirmed gateway refuses it. A readmitted one is not connected to that gateway until a server returns.
