package s3api

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/xml"
	"hash"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	checksumPrefix = "X-Amz-Checksum-"
	emptyCRC32     = "AAAAAA=="
)

var checksumAlgorithms = map[string]func() hash.Hash{
	"CRC32":     func() hash.Hash { return crc32.NewIEEE() },
	"CRC32C":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"CRC64NVME": func() hash.Hash { return crc64nvme.New() },
	"MD5":       md5.New,
	"SHA1":      sha1.New,
	"SHA256":    sha256.New,
	"SHA512":    sha512.New,
	"XXHASH64":  func() hash.Hash { return xxhash.New() },
	"XXHASH3":   func() hash.Hash { return xxh3.New() },
	"XXHASH128": func() hash.Hash { return xxh3.New128() },
}

// parseAlgorithm returns the canonical name of a checksum algorithm, or "" for "".
func parseAlgorithm(text string) (string, error) {
	algorithm := strings.ToUpper(text)
	if algorithm != "" && checksumAlgorithms[algorithm] == nil {
		return "", newError(codeInvalidRequest, "the checksum algorithm %.40q is not supported", text)
	}
	return algorithm, nil
}

// findChecksum returns the algorithm and value of the one checksum among headers, or empty strings.
func findChecksum(header http.Header) (algorithm, value string, err error) {
	for name, values := range header {
		suffix, isChecksum := strings.CutPrefix(name, checksumPrefix)
		if !isChecksum || slices.Contains([]string{"Algorithm", "Mode", "Type"}, suffix) {
			continue
		}
		if algorithm != "" || len(values) != 1 || suffix == "" {
			return "", "", newError(codeInvalidRequest, "the request has several x-amz-checksum-* values; expected one")
		}
		if algorithm, err = parseAlgorithm(suffix); err != nil {
			return "", "", err
		}
		if value = values[0]; value == "" {
			return "", "", newError(codeInvalidDigest, "%s is empty; expected a digest in base64", name)
		}
	}
	return algorithm, value, nil
}

// verifyDigest compares a declared digest in base64 with the actual one.
func verifyDigest(label, declared string, actual []byte) error {
	expected, err := base64.StdEncoding.DecodeString(declared)
	if err != nil || len(expected) != len(actual) {
		return newError(codeInvalidDigest, "%s is %.100q; expected %d bytes in base64", label, declared, len(actual))
	}
	if !bytes.Equal(expected, actual) {
		return newError(codeBadDigest, "%s is %s, but that of the content is %s", label, declared, base64.StdEncoding.EncodeToString(actual))
	}
	return nil
}

func formatChecksum(object *names.Object) string {
	text := base64.StdEncoding.EncodeToString(object.Checksum.Digest)
	if object.Checksum.IsComposite {
		text += "-" + strconv.Itoa(len(object.PartSizes))
	}
	return text
}

func getChecksumType(checksum *wire.ObjectChecksum) string {
	switch {
	case checksum == nil:
		return ""
	case checksum.IsComposite:
		return "COMPOSITE"
	}
	return "FULL_OBJECT"
}

func setChecksumHeaders(header http.Header, object *names.Object) {
	if object.Checksum != nil {
		header.Set(checksumPrefix+object.Checksum.Algorithm, formatChecksum(object))
		header.Set("X-Amz-Checksum-Type", getChecksumType(object.Checksum))
	}
}

// checksumElement is an element such as ChecksumCRC32.
type checksumElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// newChecksumElement returns nil for an object without a checksum.
func newChecksumElement(object *names.Object) *checksumElement {
	if object.Checksum == nil {
		return nil
	}
	return &checksumElement{xml.Name{Local: "Checksum" + object.Checksum.Algorithm}, formatChecksum(object)}
}
