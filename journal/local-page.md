# The volunteer's page

**Problem.** Joining took a terminal and flags. A page on loopback is reachable by every web site in the browser and by every user of the computer, and it can delete a peer's copies.

## Getting the secret to the browser

These were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A token in the URL that the browser is started with | Other users read it in the process list. With a one-time token they only have to be faster than a browser's start. |
| Ask the system which user owns the connection | Three implementations, one of which cannot be run here. |
| A cookie | Cookies ignore ports, so another user's server on loopback would receive it. |
| **A private file that redirects** | Only its path is in the arguments. It is in the home directory itself, because browsers in Snap packages cannot read hidden directories; that was not tested. |

The token is new in each process. Otherwise whoever binds the port after a quit would get a valid one from a tab that still polls. The price is that an update disconnects an open tab.

## Moving to another disk

Moving pack by pack while serving would need a store with two directories. The peer stops instead, which the archive sees as an ordinary absence.
The identity is copied under another name, so no peer can start from half of the packs. One write of `desktop.json` switches the directories, and the source is deleted only if its packs have
not changed since they were read. An interrupted move starts again, which is slow for 500 GB but has no state to get wrong.
Tests interrupt the copy at every write, and kill the real program during one. No test cuts the power.

## Other programs' files

One `._NAME.pack` counted as an unread pack, so a leave never ended. A list of such names would never be complete, so the store now matches exactly the names that it creates.
That made the refusal of a `packs/` with other files needless: it existed because a start deleted every `*.tmp`. It was also harmful, because `.DS_Store` outlasts a leave, and blocked the next join.

## Limited invitations

Released peers parse every field after the name as an address, so the limit could not be a new field. It is in the catalog, and another MAC purpose tells the gateway to ask.
Counting every invitation would have made all enrolments need a quorum. A peer stores its key before it enrols, because a retry with a new key would use the invitation twice.

## Idle peers

Real processes on a busy 32-vCPU virtual machine: 12 peers with ten files of 1.5 MB each, of which three of each kind were measured, from `/proc`, 200 to 500 s after the uploads.
The page's peers had answered 200 polls.

| Peer | Anonymous memory, MiB | Resident, with the program's mapped pages | Bytes written in 300 s |
| --- | --- | --- | --- |
| Before these changes (39ff1d3) | 4.7 to 4.9 | 26.5 to 26.7 | 0, 0 and 45,056 |
| After | 4.9 to 5.2 | 31.1 to 31.4 | 0 |
| After, serving the page | 5.4 to 5.6 | 31.5 to 31.6 | 0 |

The later program also has other features, so the growth is not all due to these. No run read from the disk, but the audits' files were in the page cache.

The first run found that all nine peers had changed `holdfast-positions`. The root group's log grows every five seconds, and its leader stores that position on eight peers, whose disks
could therefore never spin down. Storing the root's position only after a change of the directory would have weakened the detection of old disks while every peer runs. An idle peer now keeps positions
in memory instead, which loses them only if it crashes. The lifetime totals are likewise written only after 16 MiB of traffic.

### Resident size

The target was 10 MiB, and it was missed if the program's mapped pages count; [idle-memory.md](idle-memory.md) has the later work. Single runs of peers that had just joined, about 100 s after their start, in MiB:

| Program | File size, MB | Anonymous | Mapped file pages | Resident |
| --- | --- | --- | --- | --- |
| The release (with ten files, idle for longer) | 42 | 4.7 | 26.7 | 31.4 |
| With `MADV_DONTNEED` on its text and constants, once after the start | 42 | 5.1 | 9.8 | 14.9 |
| The same with `MADV_RANDOM` | 42 | 5.3 | 10.0 | 15.4 |
| Only the peer and its page, without the command line | 11 | 3.5 | 9.4 | 12.9 |
| That with `MADV_DONTNEED` | 11 | 3.4 | 6.7 | 10.1 |

The kernel maps the cached neighbours of each page that faults, so heartbeats and garbage collections bring back several times what they touch. By the referenced bits, the release touched 4.5 MiB of its file
in 200 s, and 8.8 MiB in 300 s with the page. None of this was adopted. `MADV_DONTNEED` frees nothing that the kernel could not already reclaim, and repeating it would only change the figure.
`MADV_PAGEOUT` would free the pages, but each later fault would wake the disk. A separate program for peers is the real remedy, and would also shrink each update to a quarter; it changes the archives and the
arguments that updates rely on. A limit of 10 MiB under runc was no usable test: with that machine's read-ahead of 8 MiB, the start read 24 GB and did not finish.

### Audits keep the disk awake

In nine minutes of `strace`, a peer with the page read and wrote nothing until four audits arrived, one from each shard. They ended its idle state, so it wrote positions and probes for two minutes, and ran its overdue scrub.
That repeats every 11 minutes with four shards, and every 3 once the shards have drifted apart. Spending the day's audits in a few windows would let a disk sleep, but delay the discovery of a hidden loss from minutes to hours.

That was then built: all leaders derive a peer's window from its ID and the clock, and the budget accumulates between windows. The delay matters only in a quiet archive. In a busy one each peer gets
several reads a second, and the first that fails starts its audits. A peer that could decline audits as idle was rejected, because a modified program would always be idle.

Four real peers were traced from their 9th to their 28th minute. Three only opened the pack directory and the reserve file twice a minute, without a read or write; that needs no disk while the entries are cached.
The fourth had its audits in one span of about ten minutes. No real hard disk was observed. Each had 5.3 MiB of its own memory, and a proportional size of 8 MiB among 11 processes of the program.
