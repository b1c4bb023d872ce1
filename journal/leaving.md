# Leaving, and lowering the quota

## Problem

A volunteer could only delete the directory. The archive then counted those copies until the departure timeout, and a file whose
other holders were offline became unreadable. The peer is untrusted, so its request must not be able to cause a loss.

Figures are from real processes on loopback, on 12 cores of a 32-vCPU AMD EPYC virtual machine with a load average near 100 from other
jobs: 3 coordinators, 2 gateways, 12 peers, 200 files of 1 MB, default settings. One peer had a 10 Mbit/s uplink; the rest were unlimited.

## Options

| Option | Cost for a peer with 138 MB | Verdict |
| --- | --- | --- |
| Move every copy to a new holder | 138 MB uploaded (computed) | Not built. It copies files that are above `floor`, which breaks the copy limit's promise. |
| Drop when the catalog lists `floor` other copies | none | Rejected. A record can be wrong: with three corrupt holders, it drops the last good copy. |
| Drop after reading back `floor` copies in three groups, and copy only what lacks them | 0 bytes copied (measured); 3 × 138 MB read from other holders (computed) | Chosen. |
| Challenge with a hash instead of reading | a few bytes | Not built. The catalog has no digest of the encrypted file to check an answer against. |

## Which holders to read

| Order | Successive leaves of 129 to 141 MB each |
| --- | --- |
| Random | 34.6 s, 46.1 s; the third was interrupted at 75% |
| Fastest declared uplink first; random after a failure | 3.0 s, 5.0 s, 6.0 s |

Each row is one cluster, and they were not alternated. The wrong guess was that a random order spreads the load well enough: the one
slow holder was chosen for many volumes and set the duration. Up to 5 s of each leave is the wait for the next heartbeat. After the
second row, all 200 files read back intact.

## The request

The health message has one flag, and leaders poll for the volumes. A list in the health would go to every server with each presence
change, and the poll also returns the reason for a wait. The peer picks the volumes for a lower quota, because only it sees all shards.

## The control channel

| Option | Verdict |
| --- | --- |
| A socket in the data directory | FAT drives have no sockets, the path is limited to about 100 bytes, and copying the directory fails. |
| Files that the peer polls | Wakes an idle process. |
| An abstract socket or loopback port, with a token in a 0600 file | Chosen. The request names the directory, so that a copy of it cannot control the original. |

A new quota or uplink opens new links, and the gateway closes the old ones on admitting them. Requests in flight on those fail over.

## Memory

An idle peer had 6.9 to 7.2 MiB of proportional memory, with 17 processes sharing the executable. `GODEBUG=inittrace=1` attributed 74 KB to the
service library, nothing to the TOML library, and 2.5 MB to one Unicode pattern in the local launcher. Compiling that on first use gave
5.0 to 5.2 MiB. A lone peer shares no pages, and shows its resident size, 21 to 22 MiB, of which 4 MiB is anonymous.
