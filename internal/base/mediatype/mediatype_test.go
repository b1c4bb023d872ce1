package mediatype

import (
	"mime"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestContentTypeIgnoresHostTables(t *testing.T) {
	for _, extension := range []string{".mts", ".mp4", ".unknown"} {
		testutil.RequireNoError(t, mime.AddExtensionType(extension, "application/x-host"))
	}
	for key, expected := range map[string]string{
		"a/00001.MTS": "video/mp2t", "a.mp4": "video/mp4", "a.mkv": "video/x-matroska", "a.unknown": "application/pdf", "a.mp4/b": "application/pdf",
	} {
		if actual := Detect(key, strings.NewReader("%PDF-1.7")); actual != expected {
			t.Errorf("the content type of %s is %s; expected %s", key, actual, expected)
		}
	}
}

func TestContentTypeOfFilesFromCamerasAndMacOS(t *testing.T) {
	const (
		heic      = "\x00\x00\x00\x18ftypheic\x00\x00\x00\x00mif1heic"
		quickTime = "\x00\x00\x00\x14ftypqt  \x00\x00\x00\x00qt  "
		jpeg      = "\xff\xd8\xff\xe1\x00\x10Exif"
		tiff      = "II*\x00\x08\x00\x00\x00"
	)
	for _, test := range []struct{ key, content, expected string }{
		{"DCIM/._IMG_1.JPG", "\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X", "application/applefile"},
		{"._renamed.jpg", jpeg, "image/jpeg"},
		{"IMG_1.JPG", heic, "image/heic"},
		{"IMG_1.HEIC", jpeg, "image/jpeg"},
		{"IMG_1.JPG", "<html><script>", "image/jpeg"},
		{"IMG_1.JPG", "", "image/jpeg"},
		{"IMG_1", heic, "image/heic"},
		{"IMG_1", quickTime, "video/quicktime"},
		{"MOV001.MOD", "\x00\x00\x01\xba\x44\x00", "video/mpeg"},
		{"DSC_1.NEF", tiff, "image/x-nikon-nef"},
		{"scan", tiff, "image/tiff"},
		{"drawing", `<svg xmlns="http://www.w3.org/2000/svg"></svg>`, "text/plain; charset=utf-8"},
	} {
		if actual := Detect(test.key, strings.NewReader(test.content)); actual != test.expected {
			t.Errorf("the content type of %s with %q is %s; expected %s", test.key, test.content, actual, test.expected)
		}
	}
}
