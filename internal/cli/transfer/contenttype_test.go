package transfer

import (
	"mime"
	"strings"
	"testing"
)

func TestContentTypeIgnoresHostTables(t *testing.T) {
	for _, extension := range []string{".mts", ".mp4", ".unknown"} {
		require(t, mime.AddExtensionType(extension, "application/x-host"))
	}
	for key, expected := range map[string]string{
		"a/00001.MTS": "video/mp2t", "a.mp4": "video/mp4", "a.mkv": "video/x-matroska", "a.unknown": "application/pdf", "a.mp4/b": "application/pdf",
	} {
		if actual := detectContentType(key, strings.NewReader("%PDF-1.7")); actual != expected {
			t.Errorf("the content type of %s is %s; expected %s", key, actual, expected)
		}
	}
}
