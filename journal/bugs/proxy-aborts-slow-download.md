# The nginx example aborted slow downloads above 1 GiB

**Found by** a model tester, as a regression of [the removal of its cache](proxy-joins-versions.md). A download at 1 MB/s ended short of its `Content-Length`.

**Cause.** nginx filled a temporary file of 1 GiB, and read nothing until the visitor had received it. That outlasted the gateway's write deadline.

**Fix.** `proxy_max_temp_file_size 0`, with which the tester's download completed. **Test.** `TestNginxExample/SlowVisitor` expects no temporary file.

**Cost.** A slow visitor keeps a connection to a gateway, as it does without the proxy.
