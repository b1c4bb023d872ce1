# Private files became public, and revocations were reported too early

**Found by** model testers of the guards and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A bucket that was deleted and restored by `undelete` had lost its private prefixes, so the next `--public-read` published them. | A new bucket started without settings, although retained versions outlive a bucket. | It inherits the private prefixes of the deleted one. |
| A gateway with `--public-read` served the keys under a private prefix. | The flag skipped the buckets' settings. | Reads by name check the prefixes. A hash stays readable there, as the manual says. |
| `--private-prefix a,b` protected neither directory. | It is one directory, and got only a warning. | It is refused unless a key is stored under it. |
| A limited credential saw all private prefixes of its bucket. | The list was not filtered. | It has only those that overlap the credential's names. |
| A gateway that was suspended while a bucket closed could admit anonymous reads for 2 s after it resumed. Only read, not run. | Linux's monotonic clock stops during a suspend. | The snapshot is a `syncutil.Lease`, which also checks the wall clock. |
| A used personal invitation admitted a second computer. | Uses were counted by peer ID, which such an invitation derives from its name. | They are counted by the computer's key. |
| `revoke invitation` exited with 0 for a mistyped ID, and, like `revoke peer`, while a gateway had not confirmed. | Neither was an error. | An ID that is not on record needs `--confirm`. An unconfirmed revocation exits with 4. |

A model tester then broke two of these fixes. A gateway's snapshot omitted deleted buckets, so `--public-read` served a private key for up to 2 s after an `undelete` had created its bucket again. It now has their private prefixes. And the filter compared bytes, which hid a prefix from a credential with the other Unicode spelling, so the file browser did not ask before it published. It now compares normalized text.

**Tests.** `TestPrivatePrefixStaysPrivate` in `internal/e2e/credentials`. `TestPersonalInvitationCountsComputers` and `TestRevocationOfInvitationSucceedsOnlyIfEnforced` in `internal/e2e/invitations`.

**Cost.** At a gateway with `--public-read`, a read by name now needs the leader of shard 0, as one of a public bucket does.

**Not fixed: a writer can learn that content is stored.** Equal content is stored once, so its upload ends without a transfer to the peers. To hide that, the gateway would have
to send every repeated upload to three more peers, which the copy limit forbids, or wait for a time that imitates the present state of the peers that it would have chosen.
A fixed delay does neither, because new uploads take from milliseconds to minutes. Keys for each bucket would end the sharing, but would change the format of every stored file.
