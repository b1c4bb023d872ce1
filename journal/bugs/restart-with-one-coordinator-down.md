# A planned restart stopped the catalog while another coordinator was down

**Found by** a model tester, who reproduced a documented limit: two of three coordinators ran on current disks, and uploads and reads by name got 503.

**Cause.** A starting replica cannot tell that its disk is old. With three voters it needs answers from both others, because a commit may be only on its lost state and on the silent voter.

**Fix.** A stopping replica finishes its writes, gets a random token from another voter and stores it. That voter keeps the token in memory, and confirms it to the first later start only.
Every start must survey it before voting or acknowledging, so no start can have used a newer state unnoticed. The issuer selects the token, so a request that arrives late yields one that
is on no disk. The token ends at another start, at a survey from an earlier release and at a message from the third voter, and is not accepted after a change of the membership.
At first only a replica that had caught up asked for a token, and a second tester stopped the catalog with two restarts within a second. A start whose token was confirmed now asks too.

**Not fixed.** After a crash or a power loss, or if both running voters restart together, a current disk and an old one look the same to everything that runs. Resuming would risk
acknowledged commits, so the group waits for the third voter or `--trust-disk`. Groups of five get no token, because a start need not survey any particular voter.
A start with `--trust-disk` that reaches the issuer neither by survey nor by message leaves the token valid; it matters only if the disk of the earlier stop is then put back.

**Why no witness can end that wait.** Take voters A and B that start while C is silent, and two runs. In the first, all disks are current. In the second, A and C committed
an upload, and A and the gateways then returned to a snapshot from before it, within the second before peers get a position. A, B, the gateways and the peers have the same positions in both, so any rule that resumes in the first resumes in the second.
There the new leader overwrites the only copy of the commit when C returns, while waiting loses nothing. Witnesses could narrow that to such snapshots, at the price of the promise that one coordinator's old disk loses nothing; `--trust-disk` leaves that choice to the operator.
Reads by hash need no such choice, and [continue](gateway-restart-without-servers.md) after the power loss.

**Test.** `TestHandover`; `CrashWithOneVoterDown` is the expected failure.

**Cost.** One new method and one new key, which earlier releases ignore. A stop takes up to 3 s longer if no other voter answers.
