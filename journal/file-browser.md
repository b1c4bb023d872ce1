# The file browser

Staff could not browse, upload or download an album without the commands. The page calls the existing HTTP API with its user's token, so every limit of a credential applies without new checks.

| Question | Option | Verdict |
| --- | --- | --- |
| How an `<img>` or a download is authorized | A cookie | Every page of the host, on any port, could then send authorized reads. |
| | `fetch` into a blob | A video would have to arrive whole, and a blob of stored HTML or SVG has the page's origin. |
| | An S3 link | The S3 endpoint is optional, and the page does not know its public address. |
| | A signed URL that the gateway turns into a request of its HTTP API | Chosen. Ranges, players, admission and the read meter need no second implementation. |
| A ZIP that is whole or an error | Verify all of it first, as for one file | The gateway would hold an album on its disk, and the browser would wait for minutes without a byte. |
| | Stream it in chunks | Behind an HTTP/1.0 proxy, a cut response looks complete. |
| | Stream it with an exact `Content-Length`, and write the directory last | Built first (1b57bfd2), and withdrawn. A failure aborted the response, but downloads never stream: that was a second exception to the promise of exact reads. |
| | The page collects verified ranges as blobs, and saves the archive only when it has all | Chosen. It shows progress, and outlasts a gateway's restart. The album must fit in the browser's temporary storage, and the page has its own ZIP writer of 50 lines. |
| What a resumed upload skips | Equal size and time | It would report other content as stored. |
| | `crypto.subtle` | It needs the whole file in memory, and is absent over plain HTTP. |
| | SHA-256 in the page's own script | Chosen. It ran at 68 MB/s at a load average above 100, which exceeds the uplinks. The gateway checks every hash. |
| Search | An index of words | It would add rows to the catalog for each name. The page reads listings instead, in steps. |

The browser tests found two bugs before the first commit:

- The page's own content security policy was set before a read was passed to the API, which replaced it in a 200 but not in a 304. Chromium applied the 304's header to its cached SVG, which so lost its sandbox and had the gateway's origin.
- Two tickets for one name within a second were equal URLs, so the preview showed the image from before a restore. A ticket now names its version.

One run on real processes, with four peers over loopback and Chromium over HTTP/2, at a load average above 100:

| 201 files, 200 MB | Result |
| --- | --- |
| Upload; the same again | 16 s; 8 s, with nothing sent |
| The withdrawn ZIP stream | 1.1 s, and equal to the source after `unzip` |

The page's ZIP64 records are tested with a blob of 5 GiB that repeats 16 MiB. No album of that size was downloaded.
