package httpheader

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestSelectDelivery(t *testing.T) {
	const (
		playerURL = "/?player=true"
		chromium  = "User-Agent: Mozilla/5.0 Chrome/156.0 Safari/537.36\n"
		firefox   = "User-Agent: Mozilla/5.0 Gecko/20100101 Firefox/140.0\n"
		safari    = "User-Agent: Mozilla/5.0 Version/18.0 Safari/605.1\n"
		identity  = "Accept-Encoding: identity;q=1, *;q=0\n"
		video     = "Sec-Fetch-Dest: video\n"
		session   = "X-Playback-Session-Id: 1\n"
	)
	for _, test := range []struct {
		target, ranges, headers string
		expected                Delivery
	}{
		{playerURL, "bytes=5-", "User-Agent: libmpv", DeliveryPrefix},
		{playerURL, "bytes=5-", "User-Agent: VLC/3.0.21 LibVLC/3.0.21", DeliveryPrefix},
		{playerURL, "bytes=5-", chromium + identity, DeliveryPrefix},
		{playerURL, "bytes=5-", firefox + "Accept: video/webm,video/ogg", DeliveryPrefix},
		{"/", "bytes=5-", chromium + video, DeliveryPrefix},

		{playerURL, "bytes=5-9", chromium + identity, DeliveryStream},
		{playerURL, "bytes=5-9", safari + video, DeliveryStream},
		{playerURL, "bytes=5-9", safari + session, DeliveryStream},
		{playerURL, "bytes=5-", safari + video + session, DeliveryStream},
		{playerURL, "bytes=5-", "User-Agent: AppleCoreMedia/1.0.0.22A3354 (iPhone; U; CPU OS 18_0 like Mac OS X; en_us)", DeliveryStream},
		{playerURL, "bytes=5-", "User-Agent: Archive/2.0 (Linux;Android 15) AndroidXMedia3/1.4.1", DeliveryStream},

		{"/", "bytes=5-9", safari + video + session, DeliveryWhole},
		{"/", "bytes=5-", "User-Agent: AppleCoreMedia/1.0.0", DeliveryWhole},
		{"/", "bytes=5-9", chromium + video, DeliveryWhole},
		{"/", "bytes=5-", "User-Agent: libmpv", DeliveryWhole},
		{playerURL, "bytes=5-9", safari + identity, DeliveryWhole},
		{playerURL, "bytes=5-", "User-Agent: Lavf/59.27.100\n" + identity, DeliveryWhole},
		{playerURL, "bytes=5-", "User-Agent: curl/7.88.1\n" + identity, DeliveryWhole},
		{playerURL, "bytes=5-9", "User-Agent: Wget/1.21.3", DeliveryWhole},
		{playerURL, "bytes=5-", "User-Agent: ArchiveTranscoder/1.0", DeliveryWhole},
		{playerURL + "&partNumber=1", "", chromium + video, DeliveryWhole},
		// These are browsers' resumed downloads.
		{playerURL, "bytes=5-", chromium + "Accept-Encoding: identity", DeliveryWhole},
		{playerURL, "bytes=5-", chromium + identity + "Sec-Fetch-Dest: empty", DeliveryWhole},
		{playerURL, "bytes=5-", firefox + "Accept: */*", DeliveryWhole},
	} {
		request := httptest.NewRequest(http.MethodGet, test.target, nil)
		for line := range strings.Lines(test.headers) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
			request.Header.Set(name, value)
		}
		if test.ranges != "" {
			request.Header.Set("Range", test.ranges)
		}
		if actual := SelectDelivery(request); actual != test.expected {
			t.Errorf("SelectDelivery is %d for %+v", actual, test)
		}
	}
}
