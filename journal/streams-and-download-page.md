# Streams for players, and a page for large downloads

## Problem

No body started before all of it was verified, and only an open range could be shortened. Safari asks for `bytes=0-LAST` and rejects a
shorter answer, so it waited for the whole video. A download waits in the same way, with nothing on the screen.

## Streams

A stream is the sequence of short ranges that Chromium would request, made by the gateway and written into one response. It therefore shares
the read-ahead, the deadlines and the admission of other players, and locates the file again for each part, so a delete ends it.

| Option | Result |
| --- | --- |
| Stream every response | Rejected: a download would end short whenever its holders leave, and some tools report success then. |
| Stream on `player=true` alone | Rejected: URLs are passed on to download tools. The client's own headers must show a player. |
| Treat FFmpeg (`Lavf`) as a player | Rejected: it is also a download tool, and exits with 0 after an aborted input. |
| Abort at a part's first failure | Rejected: a player's buffer covers a holder's reconnection, so a part is retried for 20 s. |

Go's HTTP/2 server ends a stream normally when a handler writes less than `Content-Length`. Every aborted response is now reset instead.
Its write deadline also runs between writes, so it is cleared while the stream waits for holders.

Measured with real processes on a busy machine, once each, with four holders of 10 Mbit/s:

| Client | Start | Seeks | Stalls |
| --- | --- | --- | --- |
| A script with Safari's headers, 100 MB | 0.11 s to the first byte | | |
| mpv with Apple's user agent, 500 MB, streamed | 0.2 s | 0.22 to 0.28 s | 0 |
| Firefox 153 over plain HTTP, 500 MB, short ranges | 0.5 to 0.6 s | 0.06 to 0.1 s | 0 |

Safari, AVPlayer and Android's players themselves were not run. Chromium 156 over plain HTTP sends `Accept: */*` and
`Accept-Encoding: identity`, exactly as a script's range does, so it stays unrecognized there.

## The page

| Option | Result |
| --- | --- |
| Give the page to every navigation to a large file | Rejected: "Save link as" can send the same headers, and would save the page in place of the video. The link must ask for it. |
| Start the download at once, and poll its progress | Rejected: the download stays silent for minutes, which is what times out in browsers and proxies. |
| A script fetches ranges and assembles the file | Rejected: most browsers would hold it in memory. |
| One document, sent in pieces, that ends with a refresh to the file | Chosen. It needs no script on the origin of users' files, and no state beyond the request. |

The verified segments stay on one gateway's disk for two minutes, and a balancer may send the download to another. The refresh therefore names the
gateway, and any other passes the request on. Without that, the browser test fails: it pauses the holders between the page and the download.

## Real players

With a 500 MB video of 4 Mbit/s on four local holders of 10 Mbit/s, mpv and Chromium start and seek within 0.35 s, and Firefox within 0.6 s. None stalls
(`tools/measure-media.py mpv`, `chromium` or `firefox`). Over plain HTTP to a host other than localhost, Chromium waits for the whole file.
