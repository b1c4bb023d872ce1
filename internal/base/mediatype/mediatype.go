// Package mediatype chooses the content type of a file, equally on every computer.
package mediatype

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"
)

// contentTypes replaces package mime, whose answers come from the host's tables and so differ between computers.
var contentTypes = map[string]string{
	".3g2": "video/3gpp2", ".3gp": "video/3gpp", ".asf": "video/x-ms-asf", ".avi": "video/x-msvideo", ".dv": "video/dv",
	".flv": "video/x-flv", ".m2t": "video/mp2t", ".m2ts": "video/mp2t", ".m2v": "video/mpeg", ".m4v": "video/mp4",
	".mkv": "video/x-matroska", ".mov": "video/quicktime", ".mp4": "video/mp4", ".mpeg": "video/mpeg", ".mpg": "video/mpeg",
	".mts": "video/mp2t", ".mxf": "application/mxf", ".ogv": "video/ogg", ".qt": "video/quicktime", ".ts": "video/mp2t",
	".vob": "video/mpeg", ".webm": "video/webm", ".wmv": "video/x-ms-wmv", ".lrv": "video/mp4", ".tod": "video/mp2t",
	".m3u8": "application/vnd.apple.mpegurl", ".m4s": "video/iso.segment", ".mpd": "application/dash+xml",
	".srt": "application/x-subrip", ".vtt": "text/vtt; charset=utf-8",

	".aac": "audio/aac", ".aif": "audio/aiff", ".aiff": "audio/aiff", ".amr": "audio/amr", ".flac": "audio/flac",
	".m4a": "audio/mp4", ".mid": "audio/midi", ".midi": "audio/midi", ".mka": "audio/x-matroska", ".mp3": "audio/mpeg",
	".oga": "audio/ogg", ".ogg": "audio/ogg", ".opus": "audio/ogg", ".wav": "audio/wav", ".wma": "audio/x-ms-wma",

	".avif": "image/avif", ".bmp": "image/bmp", ".dng": "image/x-adobe-dng", ".gif": "image/gif", ".heic": "image/heic",
	".heif": "image/heif", ".ico": "image/vnd.microsoft.icon", ".jp2": "image/jp2", ".jpeg": "image/jpeg", ".jpg": "image/jpeg",
	".jxl": "image/jxl", ".png": "image/png", ".psd": "image/vnd.adobe.photoshop", ".svg": "image/svg+xml",
	".tif": "image/tiff", ".tiff": "image/tiff", ".webp": "image/webp",
	".hif": "image/heif", ".jfif": "image/jpeg", ".jpe": "image/jpeg", ".mpo": "image/jpeg", ".thm": "image/jpeg",

	// Most raw formats start as TIFF does, but a viewer of TIFF shows only their thumbnail.
	".3fr": "image/x-hasselblad-3fr", ".arw": "image/x-sony-arw", ".cr2": "image/x-canon-cr2", ".cr3": "image/x-canon-cr3",
	".crw": "image/x-canon-crw", ".dcr": "image/x-kodak-dcr", ".erf": "image/x-epson-erf", ".iiq": "image/x-phaseone-iiq",
	".kdc": "image/x-kodak-kdc", ".mrw": "image/x-minolta-mrw", ".nef": "image/x-nikon-nef", ".nrw": "image/x-nikon-nrw",
	".orf": "image/x-olympus-orf", ".pef": "image/x-pentax-pef", ".raf": "image/x-fuji-raf", ".rw2": "image/x-panasonic-rw2",
	".rwl": "image/x-panasonic-rw2", ".sr2": "image/x-sony-sr2", ".srf": "image/x-sony-srf", ".srw": "image/x-samsung-srw",
	".x3f": "image/x-sigma-x3f",
	".aae": "application/xml", ".xmp": "application/rdf+xml",

	".css": "text/css; charset=utf-8", ".csv": "text/csv; charset=utf-8", ".htm": "text/html; charset=utf-8",
	".html": "text/html; charset=utf-8", ".ics": "text/calendar; charset=utf-8", ".js": "text/javascript; charset=utf-8",
	".md": "text/markdown; charset=utf-8", ".mjs": "text/javascript; charset=utf-8", ".tsv": "text/tab-separated-values; charset=utf-8",
	".txt": "text/plain; charset=utf-8", ".xml": "text/xml; charset=utf-8",

	".doc": "application/msword", ".eml": "message/rfc822", ".epub": "application/epub+zip", ".json": "application/json",
	".pdf": "application/pdf", ".ppt": "application/vnd.ms-powerpoint", ".rtf": "application/rtf", ".xls": "application/vnd.ms-excel",
	".docx": "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	".pptx": "application/vnd.openxmlformats-officedocument.presentationml.presentation",
	".xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
	".odp":  "application/vnd.oasis.opendocument.presentation",
	".ods":  "application/vnd.oasis.opendocument.spreadsheet",
	".odt":  "application/vnd.oasis.opendocument.text",

	".7z": "application/x-7z-compressed", ".gz": "application/gzip", ".tar": "application/x-tar", ".wasm": "application/wasm",
	".xz": "application/x-xz", ".zip": "application/zip", ".zst": "application/zstd",
}

// browserImageTypes are the formats that a phone or a browser may save under the extension of another, as when a HEIC photo is named .JPG.
var browserImageTypes = []string{"image/avif", "image/gif", "image/heic", "image/heif", "image/jpeg", "image/png", "image/webp"}

const (
	// HeadBytes is the length of the start of a file that Detect reads.
	HeadBytes = 512
	// macOS keeps the attributes of "a.jpg" in "._a.jpg" on memory cards and in archives. RFC 1740 has the type and the signature.
	appleDoublePrefix    = "._"
	appleDoubleType      = "application/applefile"
	appleDoubleSignature = "\x00\x05\x16\x07"
)

// LookUp returns the content type for a key's extension, in any case, or "" if that is unknown.
func LookUp(key string) string {
	if strings.HasPrefix(path.Base(key), appleDoublePrefix) {
		return appleDoubleType
	}
	return lookUpExtension(key)
}

func lookUpExtension(key string) string { return contentTypes[strings.ToLower(path.Ext(key))] }

// Detect uses the key's extension if that is known and the first bytes do not contradict it, and otherwise those bytes.
func Detect(key string, content io.ReaderAt) string {
	head := make([]byte, HeadBytes)
	// The upload reports a read error.
	count, _ := content.ReadAt(head, 0)
	if head = head[:count]; bytes.HasPrefix(head, []byte(appleDoubleSignature)) {
		return appleDoubleType
	}
	declared := lookUpExtension(key)
	if declared != "" && !slices.Contains(browserImageTypes, declared) {
		return declared
	}
	detected := mimetype.Detect(head).String()
	switch family, _, _ := strings.Cut(detected, "/"); {
	case slices.Contains(browserImageTypes, detected):
		return detected
	case declared != "":
		return declared
	// SVG can have scripts, so it needs its extension.
	case (family == "image" || family == "video" || family == "audio") && detected != "image/svg+xml":
		return detected
	}
	return http.DetectContentType(head)
}
