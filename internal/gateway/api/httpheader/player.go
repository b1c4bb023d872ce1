package httpheader

import (
	"net/http"
	"slices"
	"strings"
)

// PlayerParameter is the query parameter that permits DeliveryStream, and DeliveryPrefix for players that are known by name.
const PlayerParameter = "player"

// Delivery is how a range reaches its client.
type Delivery uint8

// The values of Delivery.
const (
	// DeliveryWhole verifies all of the range before its first byte.
	DeliveryWhole Delivery = iota
	// DeliveryPrefix answers with a verified prefix. RFC 9110, section 15.3.7, allows that, and media players request the rest.
	// Download tools take the response for the whole remainder, with exit code 0, and so do FFmpeg's programs.
	DeliveryPrefix
	// DeliveryStream verifies each chunk before it is sent, so a failure aborts the response.
	DeliveryStream
)

// streamingPlayers are in the User-Agent of the players of Apple's systems and of Android, which expect the whole range.
var streamingPlayers = []string{"AppleCoreMedia/", "ExoPlayerLib/", "AndroidXMedia3/", "stagefright/"}

// SelectDelivery classifies a request with a range. The evidence for a player must be in the client's own headers, because
// a URL can be passed on.
func SelectDelivery(request *http.Request) Delivery {
	header, userAgent := request.Header, request.UserAgent()
	destination := header.Get("Sec-Fetch-Dest")
	isMediaElement := destination == "video" || destination == "audio"
	// Safari sends the session ID over plain HTTP too, where browsers omit Sec-Fetch-Dest.
	needsWholeRange := header["X-Playback-Session-Id"] != nil ||
		slices.ContainsFunc(streamingPlayers, func(name string) bool { return strings.Contains(userAgent, name) })
	// A closed range is Safari's, or that of a cache which fetches slices with a player's other headers.
	acceptsPrefix := !needsWholeRange && strings.HasSuffix(header.Get("Range"), "-")
	switch {
	case header["Range"] == nil, destination != "" && !isMediaElement:
		return DeliveryWhole
	case isMediaElement && acceptsPrefix:
		return DeliveryPrefix
	case !isMediaElement && !needsWholeRange && !isKnownPlayer(header, userAgent), request.URL.Query().Get(PlayerParameter) != "true":
		return DeliveryWhole
	case acceptsPrefix:
		return DeliveryPrefix
	}
	return DeliveryStream
}

func isKnownPlayer(header http.Header, userAgent string) bool {
	// Over plain HTTP, only these values distinguish a browser's media element from its downloads.
	return strings.Contains(userAgent, "Chrome/") && header.Get("Accept-Encoding") == "identity;q=1, *;q=0" ||
		strings.Contains(userAgent, "Firefox/") && strings.HasPrefix(header.Get("Accept"), "video/") ||
		userAgent == "libmpv" || strings.HasPrefix(userAgent, "mpv ") || strings.Contains(userAgent, "LibVLC/")
}

// SetPrefixCaching follows the other headers of a response with DeliveryPrefix, which has length bytes of a file of size.
// No cache may keep a part of the file. A shared one could give it to another program, and Chromium's would end the
// player's later ranges at the next cached byte, so that they could not be shortened.
func SetPrefixCaching(header http.Header, length, size int64) {
	if length < size {
		header["Cache-Control"] = []string{"no-store"}
		// A proxy can be configured to ignore Cache-Control.
		header["Vary"] = slices.Concat(header["Vary"], []string{"Sec-Fetch-Dest, User-Agent, Accept-Encoding"})
	}
}
