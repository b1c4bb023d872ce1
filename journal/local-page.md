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
