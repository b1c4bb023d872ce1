package httpheader

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func FuzzSelectRange(f *testing.F) {
	for _, header := range []string{"bytes=0-1", "bytes=-5", "bytes=5-,7-8", "bytes=9223372036854775807-9223372036854775807"} {
		f.Add(header, uint64(10))
	}
	f.Fuzz(func(t *testing.T, header string, sizeBits uint64) {
		size := int64(sizeBits >> 1)
		selected, status := SelectRange(header, size)
		if status == http.StatusPartialContent && (selected.Offset < 0 || selected.Length < 1 || selected.Length > size-selected.Offset) {
			t.Errorf("range %q of %d bytes is %+v", header, size, selected)
		}
	})
}

func TestIsPlayerRange(t *testing.T) {
	for _, test := range []struct {
		target, ranges, userAgent string
		expected                  bool
	}{
		{"/?player=true", "bytes=5-", "libmpv", true},
		{"/?player=true", "bytes=5-", "Lavf/59.27.100", false},
		{"/?player=true", "bytes=5-9", "Mozilla/5.0 Safari/605.1", false},
		{"/?player=true", "bytes=5-9", "Mozilla/5.0 Chrome/156.0 Safari/537.36", false},
		{"/?player=true", "bytes=5-", "Mozilla/5.0 Chrome/156.0 Safari/537.36", true},
		{"/?player=true", "bytes=5-", "VLC/3.0.21 LibVLC/3.0.21", true},
		{"/?player=true", "bytes=5-", "curl/7.88.1", false},
		{"/?player=true", "bytes=5-", "Wget/1.21.3", false},
		{"/?player=true", "bytes=5-", "ArchiveTranscoder/1.0", false},
		{"/?player=true&partNumber=1", "", "Chrome/156.0", false},
		{"/", "bytes=5-9", "Chrome/156.0", false},
		{"/", "bytes=5-", "libmpv", false},
	} {
		request := httptest.NewRequest(http.MethodGet, test.target, nil)
		request.Header = http.Header{"Range": {test.ranges}, "User-Agent": {test.userAgent}, "Accept-Encoding": {"identity;q=1, *;q=0"}}
		if actual := IsPlayerRange(request); actual != test.expected {
			t.Errorf("IsPlayerRange is %t for %+v", actual, test)
		}
	}
}

func TestBrowsersResumedDownloadIsNoPlayerRange(t *testing.T) {
	for _, destination := range []string{"", "empty"} {
		request := httptest.NewRequest(http.MethodGet, "/?player=true", nil)
		request.Header = http.Header{"Range": {"bytes=5-"}, "User-Agent": {"Chrome/156.0"}, "Accept-Encoding": {"identity"}, "Sec-Fetch-Dest": {destination}}
		if IsPlayerRange(request) {
			t.Errorf("the range of a download with Sec-Fetch-Dest %q is shortened", destination)
		}
	}
}
