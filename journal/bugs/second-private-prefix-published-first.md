# A second private prefix published the first

**Found by** a model tester who set two embargoes on different days.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--private-prefix b/` took `a/` from 403 to 200. | The flag replaced the list, as documented. | It adds. Only `--remove-private-prefix` and a lone `--private-prefix ''` publish. |
| A prefix that named an object protected nothing, with a warning that no key started with it "yet". | A prefix always got a final slash. | The key is compared with a slash appended, so the prefix covers that object too. Stored prefixes need no migration. |

The command could have read the list and written it back. Two concurrent commands would then publish one of their prefixes, so the gateway edits the list in its compare-and-swap of the bucket's record. `PUT /private?prefixes=` still replaces the list, because programs rely on that.

An object named like an existing private directory, such as `backups` beside `backups/`, becomes private with the upgrade. That errs on the safe side.

**Tests.** `testPrivatePrefixChanges` in `internal/e2e/s3sites`, and `FuzzPrivatePrefixCoversItsKeyAndDirectory`. `testPrivatePrefix` expected the object `backups` to be public, and now expects the opposite.
