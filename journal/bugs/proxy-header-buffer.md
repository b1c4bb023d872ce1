# Large metadata made the nginx example answer 502

**Found by** a model tester of the clients. Each read of an object with 4,000 bytes of metadata failed, and marked a gateway as failed for 10 s, so other objects got 502 too.

**Cause.** nginx's default buffer for a response's header is 4 KiB.

**Fix.** `gallery.conf` sets 32 KiB. **Test.** `TestNginxExample`. **Cost.** Up to 288 KiB of buffers for each proxied response, not 36 KiB.
