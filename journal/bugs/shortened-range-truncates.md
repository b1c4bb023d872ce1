# Download tools took a shortened range for the rest of the file

**Found by** model testers: `curl -C -`, `wget -c`, and FFmpeg with another `User-Agent`, all exited with 0 on a truncated copy of a `--player` link.

**Cause.** `player=true` shortened every open-ended range, except for one excluded agent. A link is passed on, so the parameter says nothing about the client.

**Fix.** The list is now of the clients that are known to ask for the rest: those that send `Sec-Fetch-Dest: video` or `audio`, and with the parameter mpv, VLC and Chromium's media element.

**Tests.** `TestIsPlayerRange` and `TestBrowsersResumedDownloadIsNoPlayerRange`.

**Cost.** Any other player waits for the whole remainder unless it sends that header. That includes Firefox and Safari over plain HTTP.
