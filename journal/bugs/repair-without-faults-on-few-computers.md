# Uploads cause repairs without a fault on few computers

Open, and without a test. A model tester uploaded 200 files of 50 kB, 10 MB in all, to real processes with 2 shards and volumes of 256 KiB, and read `repair_bytes_total`. Each figure is from one run.

| Peers | `67e65ec4` | Now |
| --- | --- | --- |
| 11, of which 7 share a computer | 0 | 13.4 MB |
| 5 separate ones | 12.4 MB | 12.1 MB |

The repairs end by themselves. With 11 peers, every file then spans all five churn groups, where `67e65ec4` left 138 of 200 in three or four.

**Cause.** Not traced, so no fix is known. Both cases have fewer computers than `floor`. Start by comparing a new volume's holders with those that the repairs add.
