# An idle peer's memory

**Problem.** The target is 10 MiB, and an idle peer had 33 MiB resident: 5 of its own, and 28 of the program's file. [local-page.md](local-page.md#resident-size) has the first attempts.

## What touches the pages

Page faults were recorded with their stacks (`perf record -e page-faults -c 1 -d -g`), and the heap with `GODEBUG=memprofilerate=1`.

| Source | Cost |
| --- | --- |
| 276 package initializers, and the commands of every role | They map most of the 28 MiB, and keep 1.1 MiB of heap. Protobuf descriptors are a fifth of that. |
| The runtime's state for 32 processors, allocated before `main` | 0.7 to 0.9 MiB, which lowering `GOMAXPROCS` does not free |
| The runtime's other tables | 1.4 MiB in any Go program that has collected |
| A collection every two minutes, each new goroutine, and each growth of a stack | They read the stack and type tables, which are spread over half of the file. |
| A heartbeat | About 65 faults. Linux maps the 16 cached pages around each, so they appear as 4 MiB. |

Wrong guess: that the collector was the main cause. Without it, `holdfast peer` still had 7.7 MiB of its file mapped after 30 s.

## Changes

Single runs, about 30 s after the start unless a row says otherwise, in MiB. Each row includes those above it.

| Change | Own memory | File pages | Does the computer spend less? |
| --- | --- | --- | --- |
| None | 5.6 | 27.5 | |
| No collection until there are 256 KiB of garbage, and the program is unmapped after one | 5.6 | 7.6 to 8.0 | A third as many collections. Unmapping frees nothing by itself. |
| `holdfast-peer`, a program of 13 MB instead of 45 | 4.5 | 5.9 | Yes: 1.1 MiB, and up to 30 MiB of page cache |
| It executes itself again with `GOMAXPROCS=1` | 3.6 | 6.0 | Yes, by 30 KiB for each processor |
| The same after four minutes | 3.7 | 6.9 | |
| Positions are taken without a goroutine, and the unmapping is repeated after 5, 10, 20 s and so on | 3.7 | 4.2 | Hardly. Pages that were used once no longer count. |

Unmapped pages stay in the page cache, where the kernel can reclaim them first, and so their next use does not wake the disk. `MADV_PAGEOUT` would free them at once, but each reconnection would then read the disk.
Only the first and second columns of the third and fourth rows are therefore memory that another program gains for certain.

## Result

`tools/measure-idle-peer.py OLD bin/holdfast bin/holdfast-peer page:bin/holdfast-peer --seconds 300`, once, on a busy 32-vCPU machine with Linux 7.3 and ext4. The peers ran side by side, each from its own file, with two gateways and a heartbeat of 5 s.
Each phase began 125 s after the last request. In between, each peer stored 2,000 files, and the cluster served them all without a cache. Cells are the median and the maximum of `VmRSS`, and the median of `RssAnon`, in MiB.

| Program | After joining | After serving | Samples of 10 MiB or more, of 600 |
| --- | --- | --- | --- |
| `holdfast peer` before (b350de86) | 32.6; 32.6; 5.1 | 34.1; 35.1; 6.3 | 600 |
| `holdfast peer` | 10.6; 11.4; 4.9 | 11.6; 12.8; 5.7 | 541 |
| `holdfast-peer` | 7.9; 8.5; 3.7 | 8.8; 10.1; 4.6 | 7 |
| `holdfast-peer` with its page | 8.6; 9.2; 4.1 | 9.0; 10.2; 4.7 | 1 |

No peer wrote a byte while it was idle. A serving `holdfast-peer` had 15 to 16 MiB.

The index is in memory, at 64 bytes for each copy, so a peer with more than about 15,000 copies exceeds the target. During an update's trial, the old program is a second process. Windows and macOS unmap nothing, and were not measured.

## Two programs

| Option | Verdict |
| --- | --- |
| `holdfast peer` executes the `holdfast-peer` beside it | Rejected. Windows cannot, and a stale or planted file would run unnoticed. |
| Separate archives for volunteers | Rejected. Rollouts, gateways and released peers know one archive for each platform. |
| **Both in one archive** | It grows from 15 to 20 MB. An update keeps the kind of program, because a server may share the file of `holdfast`. |

On a desktop, `holdfast` installs the `holdfast-peer` of its archive, whose digest is linked into it. The container images have only that program.
