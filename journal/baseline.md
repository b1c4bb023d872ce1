# The baseline

Later versions are measured against the tag `baseline`, commit `5713c714ae4c4f8051619ccfcece178ad04ebdc5`: the first
one that ran the main job end to end. This command runs on it and on every later commit:

```sh
make build
bin/holdfast-lab benchmark --trace TRACE --peers 500 --hours 48 --time-scale 1440 \
    --read-rate 2000 --upload-rate 167 --coordinators 3 --seed SEED --json
```

Real processes on one otherwise idle 32-vCPU AMD EPYC virtual machine: 500 peers (199 to 248 online at the start), two
gateways, three coordinators. Scaled: two trace days take 120 s, files average 16 KiB, uplinks are a quarter of the trace's,
and each gateway caches 16 MiB (hit rate 50 to 51%). Detecting a silent departure takes 18 trace minutes. Each run made about
239,000 reads and 20,000 uploads, and ended with about 655 MB in 40,000 files.

| Trace | Seed | Misses | p99, ms | p99.9, ms | Repair bytes | Completion bytes | Copies per file | Refused | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| skype-superpeers-2005-cleaned | 1 | 0 | 177 | 416 | 0 | 6.6 M | 8.00 | 0 | 0 |
| | 2 | 0 | 163 | 406 | 0 | 3.0 M | 8.00 | 0 | 0 |
| | 3 | 0 | 174 | 422 | 0 | 4.1 M | 8.00 | 0 | 0 |
| synthetic-evening | 1 | 0 | 5.5 | 122 | 5.1 M | 37.6 M | 8.00 | 0 | 0 |
| | 2 | 0 | 11.5 | 131 | 5.5 M | 39.3 M | 7.93 | 0 | 0 |
| | 3 | 0 | 5.3 | 78 | 1.0 M | 22.7 M | 8.00 | 0 | 0 |

The Skype trace has no uplinks, so every peer has 20 Mbit/s times 0.25, which explains its latency.

Two earlier runs, at time scale 720 and a few commits before the tag, shared a machine with other jobs (load average 130
to 180). Both missed in the same five seconds, and at no other time: 157 and 141 of 478,938 reads, or 1.6% and 1.4% of that
trace hour. They had no violation either.

What the baseline shows to be wrong:
- It uses about 11 cores for 2,000 reads/s and 167 uploads/s.
- Completion sends more bytes than repair. A volume stays open until a silent departure is detected, and time compression
  stretches that window from 15 s to 18 minutes.

A 5 GB file, with `--target 3`: upload 28 s and download 30 s on the loaded machine. The gateway's resident memory peaked at
99 MB and a peer's at 37 MB.
