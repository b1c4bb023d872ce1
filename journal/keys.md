# Identities, revocation and key rotation

**This is a design. None of it is built.** The manual describes the one cluster key that 67e65ec4 has. A second model [refuted the first draft](#what-the-review-refuted). This version has its fixes, and nobody has reviewed those.

## Problem

One key derives the file IDs, the file keys, the certificate authority, every credential, the invitations and the backups' keys. Every server and operator has it, and it cannot change. In a model tester's trial, a removed gateway rejoined by restarting, and a copy of the cluster file created a token that could purge. The only remedy is a new cluster: 30,000 invitations, and 2.4 PB sent again.

## Threat model

A *thief* copies the disk and the memory of any number of servers or operators' computers at one time, and keeps them. A departed administrator is a thief of every machine that they could read, so all those identities are replaced. The thief may keep a stolen machine running at its address, run any number of peers, read and send any message that a peer can, and obtain copies and later backups. The operator learns which machines were stolen, or else treats all as stolen.

After the operator has revoked those identities and finished a rotation, the stolen secrets must:

1. join nothing, as a server, an operator or a peer;
2. yield no working credential, link or invitation;
3. command no peer that has reached an honest gateway since;
4. decrypt no later backup, and no content that is first stored later;
5. sign nothing that restores any of that, also after any restore.

No step may lose a file, and the offline secret with any backup, or none, must recover every file.

Not defended:

| Case | Why not |
| --- | --- |
| What a thief does before the revocation | Raft trusts its members. The audit log shows changes, and retention and locks bound them. |
| A thief of the root | Nobody could tell the owner's successor from the thief's. The root belongs in the archive's safe, not with an administrator. The remedy stays a new cluster. |
| Old content | An old key decrypts the old copies. Only a rewrite changes that, and the thief may have copied them already. |
| Guessing content | The key of the file IDs never changes, so a thief of a gateway who has a file can tell whether a peer holds it. |
| Forged ranges of old files | A range is verified by its chunks' tags. A thief of a gateway who also runs a holder can forge those for files under a stolen key. Whole reads check the SHA-256, and stay exact. |
| A peer that can reach only the thief, or a server with an old disk that reaches only thieves and other old disks | It has no clock that it can trust, and nobody tells it. |
| Peers of the first five releases | They trust whoever has the cluster key, which every gateway keeps. |

## Secrets

The *root file* is written once and never changes. It has the *root key*, and the *base key*, which is a converted cluster's key, or random. Everything else is `Derive(purpose, context)` of one of them, the existing HMAC-SHA-256. So an offline copy can never become insufficient.

A *key version* is the Unix time in seconds of its rotation, or the last version plus one if that is higher. Version 0 is the base key.

| Secret | From | Who has it | Rotates |
| --- | --- | --- | --- |
| Signing key of the root (Ed25519) | Root key | Root file | No |
| Backup key (HPKE) | Root key | Root file. Everyone has its public half. | No, because no server can decrypt with it. |
| File IDs, peer IDs, feed cursors, content of version 0 | Base key | Gateways | No |
| Content key | Root key, version | Gateways, for every version | Yes |
| Access key: credentials and so links, invitations, peers' certificates, redirect tickets, reachability reports | Root key, version | Gateways, for the accepted versions | Yes |
| Position key, for the log positions that peers keep | Root key, version, also for version 0 | Coordinators, for the current version | Yes |
| An identity's keys (Ed25519 and HPKE) | Random | Its *identity file* | Replaced, not rotated |

Log stores and operators have only their identities. An operator's `credentials create` or `invite` has a gateway derive the secret.

The primitives are those of Go's standard library: Ed25519, TLS 1.3, HMAC, AES-GCM and `crypto/hpke` (RFC 9180). Each signed message begins with its kind and the root's public key.

## Identities and trust

A server creates its own identity file, with its private keys, the root's public key and the addresses to dial. It takes the place of the cluster file, in the same flag, and no other machine ever has it. `holdfast servers admit` needs the root, shows each waiting server's fingerprint, and signs its certificate. That is a deployment's one further step. A certificate names the identity, its role, a server's advertised address, and the serial number of the manifest that first lists it. So a `restore` at new addresses needs the root, unless spare identities were admitted for them.

The *trust state* is public, authenticates itself, and only grows:

- A **manifest** is signed by the root. It has a serial number, chosen like a key version; the valid identities, with their certificates; the excluded ones; every key version; the current one, and the lowest that is still accepted for access; the fingerprints to which data directories are bound; and each role's secrets, sealed to each of that role's identities. With 100 servers it has about 50 kB.
- Manifests are **merged**: the union of the exclusions and of the key versions, and the maximum of the current and of the lowest accepted version. Only the list of valid identities comes from the highest serial number. A manifest is dropped once a later one contains it. So a command that was shown an old state can undo nothing.
- A **revocation** of a server may be signed by an operator, so `servers revoke` and `gateways remove` need no root. Revoking an operator needs the root, and voids those of that operator's revocations that the root's holder does not confirm. A confirmed one becomes an exclusion.

Every command that has the root first collects the trust state from all servers, and refuses if its clock is ten minutes off theirs. After a loss of all servers, it adds that much to the time.

Every connection begins, before any check of revocations, by comparing digests of the trust state, and either side sends what the other lacks. A change is pushed over open connections. Each server and peer syncs it before it answers, and closes the connections of excluded identities. So it needs no quorum, a peer can bring it to a server, and it is in the catalog only for the backups.

A certificate is accepted if it is not revoked, and the manifest lists it or is older than it. A dialer checks the address, so one log store cannot answer for three. Each method declares the roles that may call it, and the default is none. Peers accept only gateways, which relay the coordinators' calls as today.

**A start from an old disk.** A starting server asks every server of its manifest for the trust state, and serves nothing else until all have answered or two seconds have passed. Starting servers answer too. It keeps asking the silent ones. This needs no quorum, so it costs no availability, and one current, honest server within reach is enough. A starting peer serves reads at once. It removes nothing, and replaces no stored address, until each gateway address that it knows has answered or timed out.

`servers revoke` exits with 4, naming them, while servers have not confirmed.

## Peers

Gateways issue the peers' certificates, so a stolen gateway can forge one for any ID, under any version that it had. And a peer that was away for two rotations has nothing newer. So the root group records each peer's public key when it enrols, and gateways keep that table, 40 bytes a peer.

| Certificate | Result |
| --- | --- |
| Its ID, key and invitation are on record | Admitted, whatever its version, and renewed |
| Not on record, or a personal invitation's new key, under a version that no revoked gateway had | Admitted and recorded. During an outage of the catalog it serves reads, and is recorded later. |
| Its ID is on record without a key, from before the upgrade, and no gateway has been revoked | The same |
| Any other | *Provisional* |

A provisional peer serves verified reads and is a source for `recover`, because it may have a file's last copy. It gets no copies, counts as no holder, and excludes no other key with its ID. `status` lists such peers for the operator to admit. A former certificate counts only if its ID's recorded key is the connection's.

The ID cannot stand for the key. It has 64 bits, so a thief with the base key finds a key for one of 30,000 IDs in about 2^49 attempts.

## Content

Each volume has one key version, in the catalog and in the location index. A leader closes its open volumes when the version changes, and an upload's plan names the version. Proofs, repairs and further copies of stored content use its volume's version, so equal content stays stored once. Cache keys and messages between gateways include the version.

Without the catalog and the index, a gateway tries each version on a chunk, the latest first. A thief's peer could answer that search with a forgery under an old key. So if a revoked gateway had that version, the gateway checks the whole file's SHA-256 before it serves a range.

## Rotation

`holdfast keys rotate` needs the root. Each step can be repeated, and the command finds its step from the cluster's state.

| Step | After a crash |
| --- | --- |
| 1. It collects the trust state. | Nothing has changed. |
| 2. It signs a manifest with a new version and without the revoked identities, and sends it to all servers. | Some can verify the new version. Nothing uses it. |
| 3. Once every running gateway and three upgraded peers have it, the root group and then each shard commit it as the version for new volumes, credentials, invitations and certificates. | Some shards still write under the old version, and `status` says so. |
| 4. The operator gives each application its new secret, from `credentials reissue`. Both secrets work. A credential that is created now has only the new one. | `status` warns. |
| 5. `--finish` signs a manifest that accepts only the current version. | The trust state spreads by itself. |

Until step 5, a thief of a gateway can use every credential that existed. So while a revoked gateway had their version, old secrets cannot purge, unlock or take content down. Whatever a credential obtains, such as an invitation, has the version of the secret that was used. `status` warns while a revoked identity has had an accepted version.

A shard's new leader commits the manifest's current version before it admits an upload, and gateways write no new volume below the lowest accepted one. So old disks cannot bring a stolen content key back into use.

Log positions under an earlier version are ignored, or a stolen coordinator could halt the catalog for ever. A leader takes a peer's trust state before it reads or replaces its position, or old disks would erase the evidence of their own age.

A rotation keeps the identities that are not revoked, and prints them.

## Backups and losses

A backup of format 3 has its key sealed to the root's backup key, and ends with the signature of the identity that wrote it. Formats 1 and 2 open with the base key. A thief can forge those, and format 3 under a stolen identity. So a cluster with a root restores such a backup only if the operator gives the SHA-256 that `backup` printed.

A `restore` from the log stores loses nothing, and revives nothing. `restore --accept-loss` needs the root, and cannot know what was revoked or retired in the lost time. So it always rotates and finishes, and its manifest lists only the identities that the operator names. A version is a time, so none is issued twice.

The lost time may have had key versions. Any surviving server or upgraded peer reports them, with its manifest. A copy that no known key opens is reported, and never removed. `recover` finds the version for each file, and uploads one again that differs from its volume's, so that a thief's copy cannot decide for a volume.

If every machine that knew a version is gone, the root still determines its key. A last resort tries each second of the lost time on one chunk: by computation about 15 µs each, so 40 CPU seconds for a month. Only an operator starts that, because any peer could offer junk.

## Trials, and clusters of 67e65ec4

A cluster file with `key` keeps today's rules, in which every process issues its own certificate. From the upgrade on, the peers' keys are recorded. The conversion is:

1. Upgrade the servers, and the peers as far as possible.
2. `keys convert` writes the root file. It goes on only once it has read a second copy, because the old cluster file will not open new content.
3. It publishes the first manifest, with an endorsement of the root by the old authority. An upgraded peer pins the first root that it is given, for ever, and then refuses the old authority. It keeps the old public key for its computer's digest, or one computer would count as two.
4. Restart each server with its identity file, and delete the cluster file. Meanwhile servers accept both kinds of certificate.
5. `keys rotate`, and `--finish`, which also ends the old authority among servers. `status` counts the peers that have no root or no recorded key.

An upgraded peer that has a root asks for the new certificate by its TLS server name. Gateways keep showing other peers one of the old authority. Invitations of a cluster with a root have a new prefix, for which earlier programs ask for an upgrade.

## Audit log

Each command of the catalog carries its actor: the credential that the gateway has checked, and the identity that the leader has authenticated. The apply rule that makes a change also appends its record, in the same batch, so an upload gets no further commit, and backups have the log. Changes of the trust state are recorded when the root group learns of them.

`holdfast audit` merges the shards' records, and filters them by actor, name and time, as background work. At about 100 bytes a record, the archive's uploads take 20 GB in all. Gateways keep their `msg=audit` lines, and a flag adds reads of private content to those.

## What the review refuted

| Severity | The first draft | Sequence |
| --- | --- | --- |
| Critical | The operator's computer wrote the servers' identity files. | A departed administrator keeps a gateway's file, and opens every later manifest. |
| Critical | Operators could revoke operators, and the root signed all known revocations again. | A revoked operator, still listed, revokes every server through a peer. The root makes that permanent. |
| Critical | Old versions enrolled peers until `--finish`. | A thief enrols peers, replaces honest peers' keys, or gets a new invitation with an old token. All of that outlasts the rotation. |
| High | A recovery admitted any retired certificate. | A thief claims the IDs that the backup lacks, and the real holders are refused. |
| High | The highest serial number won. | A command that is shown an old manifest signs a higher one, with the stolen identity and without later key versions. |
| High | Only the catalog had the version for new volumes. | `--trust-disk` on old disks writes under the stolen key again. |
| High | Former certificates bypassed the table of keys. | A thief's peer claims to be a victim's successor. |
| Medium | A revoked signer of a backup got only a notice. | A forged backup with the highest term wins. |
| Medium | `recover` took one version for a volume. | A thief's file decides it, and the honest copies fail. |
| Medium | A starting server needed two answers. | The only gateway cannot restart beside a dead coordinator, and a thief with one old disk still passes. |

These attacks failed: signing without the root, deriving later keys from the base key, opening a backup of format 3 with a server's secrets, reusing nonces across versions, replaying a manifest, replacing a pinned root, and making the root file insufficient.

## Options that lost

| Option | Why |
| --- | --- |
| Random keys for each rotation, wrapped in the catalog | The offline copy and a backup from before the rotation could not open later files. |
| Key versions 1, 2, 3 | A restore of an old backup would issue a version again that the thief has. |
| An online authority that issues identities | Its thief could issue a gateway, and so get every later key. |
| Certificates that expire | A volunteer's clock may be wrong, and an archive that forgets a renewal would stop. |
| Revocations only in the catalog | A restore would undo them, and peers and log stores do not read it. |
| Servers that replace their own keys in each rotation | One with an empty or old disk could not return without the root. |
| A successor signed with the release key | It would join two authorities that different people hold, and many clusters have no such key. |
| No record of versions, with trial decryption on every read | A thief could forge ranges of new files under an old key. |
| Rotating the key of the file IDs | It decides the shards and the deduplication. |

## Order of work

1. Record the peers' keys. Declare each method's roles. Replace `crypt.Key` in each package by the secrets that it needs.
2. The root file, identities, the trust state and `servers revoke`, with the conversion and backups of format 3.
3. Key versions of volumes, `keys rotate`, and the accepted loss.
4. The audit log.
