# Proofs of possession

**Problem.** Known content was acknowledged after three whole copies were read back. With uplinks of 5 Mbit/s, a known 50 MB file took 83 s against 3.6 s,
and the aws CLI failed. Other paths checked nothing: a multipart upload of one part was acknowledged with one copy left, and `put` called files
unchanged whose packs were erased.

The options were compared by reasoning, not by measurement.

| Option | Decision |
| --- | --- |
| Trust the catalog | It does not know of an erased disk before the next inventory. |
| Read the copies back | The first release, and still the fallback for its peers. It spends the volunteers' uplinks. |
| An unkeyed digest | A peer could keep the digest and discard the copy. |
| An HMAC of each 1 MiB part under a fresh nonce | Built (`56ec3dd`). The answer has 32 bytes a part. Encryption is deterministic, so the gateway computes it from the body. |

Without a body, as for an unchanged file or a completed multipart upload, each holder returns one random chunk, and their proofs of the whole copy must be equal.
That is weaker: three copies with the same damage outside those chunks would pass. Unequal proofs do not show which holder is wrong, so the content is sent again.
Both forms end in `awaitRule`, the one check that precedes every acknowledgement.

Two details were needed. A peer with a damaged copy may confirm an append without replacing it, so a proof follows each rewrite. An open handle keeps a deleted
pack readable, so a peer checks the pack's path before it proves.
