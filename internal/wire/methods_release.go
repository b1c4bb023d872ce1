package wire

import "github.com/selwyn-commons/holdfast/internal/link"

// PollReleases is served by a peer. It returns the volumes of one shard that the peer asks to have released.
var PollReleases = link.Method[PollReleasesRequest, PollReleasesResponse]{ID: 30, Name: "PollReleases"}
