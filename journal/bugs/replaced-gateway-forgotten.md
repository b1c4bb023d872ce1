# A gateway that could still serve was forgotten

**Found by** a model tester. In both cases a gateway resumed, cut off, and served a file whose delete had answered 204.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| `restore --accept-loss` after a replacement | A new epoch dropped every incarnation, with its replaced processes. | It resets only the ID and the stop, and adds the processes in the gateways' later directories. | `TestNewEpochAwaitsReplacedGateways` |
| `gateways remove --confirm-stopped` while the replacement missed a probe | One probe decided which process the confirmation was about. | While an address has replaced processes, the command forgets only those. | `TestConfirmationOfReplacedProcessKeepsUnreachableReplacement` |

**Cost.** The removal of both takes two runs. After an accepted loss, a gateway with a new disk and a new kernel at a former address needs the confirmation, even if its predecessor had recorded a stop.
