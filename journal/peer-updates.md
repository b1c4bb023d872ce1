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
A failure at a later start is not covered; only the stages contain it.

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

At most 7,133 to 7,286 peers were unproven at once. With real processes, rollouts have run on at most four peers. The shards' pass over their volumes has not been timed at scale.

The coordinators push offers. Polling would have woken idle peers, and still needed a server to decide.

## 32-bit ARM

`go vet` and the peer's tests passed under qemu-user. The released program then crashed at its first write with `--uplink 10TB/s`: the token bucket's budget overflowed an `int`.
The rate is now bounded by that type.
