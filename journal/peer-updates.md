# Updating 30,000 peers

**Problem.** Nothing updated a peer. The first two releases' peers had to be excluded from new copies, because they could not be fixed, and the operator could not even count them.
An updater is also the one mechanism that can break every holder of a file at once, or hand 30,000 homes to whoever takes a server.

The options below were compared by reasoning, except where a number is given.

## Trust

| Option | Verdict |
| --- | --- |
| The gateway or the invitation supplies the public key | A server that is taken over gives new peers its own key. |
| TUF | Its timestamp role needs an online key and right clocks. Peers ignore dates on purpose, and a frozen peer is only an old one. Not built. |
| **minisign over `SHA256SUMS`, with the key linked into the program** | The operator signs with an existing tool, so this program never sees the secret key. The names in that file carry version and platform, so no second manifest exists. |

A peer compares the signed version with its own, which stops a replay without any stored state.

## Returning to the previous program

| Option | Verdict |
| --- | --- |
| A launcher that supervises the current program for ever | A second process of this program has about 4 MiB of anonymous memory, beside the peer's 5, under a limit of 10. |
| Replace the file, and count failed starts | It needs a service manager to start the program again, which a desktop's login item is not. The bad program must also do the counting. |
| **Run the new program under the old one first** | The file is replaced only after the new program has served from the real data. A crash at any earlier point changes nothing. |

The trial runs only the peer. A release whose page cannot start passed it, so on a desktop the old process also waits for the new page, and otherwise puts itself back.

That trial first lasted a minute, so a later crash, a failure at a later start or a hang left a peer stuck. The options:

| Option | Verdict |
| --- | --- |
| The old program counts starts, and executes the new one | No second process, but a desktop restarts nothing before the next login, and a hang is not seen. |
| The new program starts a watchdog | It depends on the new program's initialization. |
| **The trial lasts 24 soak times, and continues after restarts** | The installed file stays the old program, so the new one needs no working code to be abandoned. It costs a second process for a day. |

A trial counts time served, not the date, because a laptop could otherwise pass in ten minutes. Its first rule, three interruptions and the version is given up, would have failed every
computer that is switched off nightly. A lack of service now counts only if the old program gets an offer right afterwards. The version is no longer hidden during a trial, so a peer can be
healthy and then return; the rollout repeats the offer, and the answer has the cause.

Repeating the process's arguments at the restart would undo `peer set` for a peer that was started with `--quota`, so only the flags that are not stored are passed on.

## Stages

The first idea was one churn group at a time, because a file spans three. Without a declared ISP a group is an address prefix, so there can be nearly as many groups as peers, and any
practical stage has many. Groups therefore only order the peers. The guarantee comes from the shards, which know the holders: each names the candidates without which a file would have
no reachable copy outside the unproven peers. It spares the last candidate in the order, so a sole holder cannot block the stage.

A peer that does not return looks like one that was switched off. A timeout for that would either stop every rollout overnight or wait for days. Instead a stage starts only when 90% of
the earlier offers are healthy, so absent peers delay the rollout and dead ones stop it, by one rule. Platforms count separately: a release that kills only ARM peers would be within 10% of the total.

Simulated with the real controller and mock peers: 30,000 peers, sessions of 6 h and absences of 12 h on average, no daily pattern, a soak time of 1 h, four steps an hour, no peer spared. Three seeds:

| Peers with the release | 10% | 50% | 90% | 99% |
| --- | --- | --- | --- | --- |
| Hours | 16 to 20 | 31 to 36 | 49 to 57 | 75 to 83 |

At most 7,133 to 7,286 peers were unproven at once. The shards' pass over their volumes has not been timed at scale.

### 300 real peers

One process each, on a busy 32-vCPU virtual machine: 30 churn groups, three coordinators, two gateways without caches, 3,000 files with three copies and no spare, and a soak time of 20 s.
100 peers were then killed, which left about 600 files with one reachable copy. Readers checked every reachable file's body in a loop. The faulty programs were the peer's code under a small `main`.

| Fault | Peers that ran it | Outcome | Failed reads |
| --- | --- | --- | --- |
| Exit at the start | 3 | Stopped after 7 s | 0 of 2,538 |
| Panic after 35 s, so after the soak time | 12 | Stopped; all returned | 0 of 24,256 |
| Every read fails, from the third stage, **before `AuditPeers`** | 111, and a further stage had started | **Not stopped** | Not counted |
| The same, after it | 36 | Stopped 34 s after the offers; 30 returned | 0 of 27,772 |
| The process stops itself, from the third stage | 36 | `waiting`, and no further stage | 0 of 37,066 |

The wrong guess was that distrust would reveal a peer that is connected but serves nothing. No peer was distrusted in a minute: a refused read starts no audit, and random ones are minutes apart.
A peer now becomes healthy only by returning a chunk. One that had copies at its offer and has none afterwards fails too. The other 6 of the 36 became healthy, as the rule allows for a peer without copies;
22 of the 200 had none. A good release has not run to its end on this many real peers.

The stopped processes were ended after a minute by a SIGHUP of unknown origin, so that case was repeated on three peers: the frozen program was killed, and its predecessor served, after 214 s.
A program that never connects was given up after three trials of 3 minutes.

The coordinators push offers. Polling would have woken idle peers, and still needed a server to decide.

## 32-bit ARM

`go vet` and the peer's tests passed under qemu-user. The released program then crashed at its first write with `--uplink 10TB/s`: the token bucket's budget overflowed an `int`.
The rate is now bounded by that type.

## Summary of the rollouts

With 300 real peers, a third of them off, and three copies of each file, four bad releases each stopped the rollout, and none of 91,000 uncached reads failed.
They crashed at the start, crashed after 35 s, failed every read, or froze; the last two struck a stage of 36 peers.

In a simulation of 30,000 peers with sessions of 6 hours and absences of 12, half had a good release after 31 to 36 hours, and 99% after 75 to 83.
