# A rollback undid `settings raise`, and copies were removed

**Found by** a model tester of the operator's tools. After a start from old disks, or a restore whose backup named none of the running gateways, half of the copies were evicted.

**Cause.** Only `restore` took the gateways' numbers of copies, and only from those that its backup led to.

**Fix.** They merge with the revocations, whenever a server has higher ones than the root group.

**Test.** `TestRollbackKeepsRaisedSettings`.

**Cost.** None. If every server's disk predates the raise, the operator must repeat it before `recover`.
