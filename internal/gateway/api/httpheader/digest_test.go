package httpheader

import (
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
)

// These are digests of "hello".
const (
	helloSHA256 = "LPJNul+wow4m6DsqxbninhsWHlwfp0JecwQzYpOLmCQ="
	helloMD5    = "XUFAKrxLKna5cZ2REBfFkg=="
)

var digestCases = map[string]error{
	"X-Holdfast-Sha256: 2CF24DBA5FB0A30E26E83B2AC5B9E29E1B161E5C1FA7425E73043362938B9824": nil,
	"Content-Digest: sha-256=:" + helloSHA256 + ":, md5=:" + helloMD5 + ":":               nil,
	"Content-Digest: sha-256=:" + helloSHA256 + ":, md5=:A" + helloMD5[1:] + ":":          ErrDigestMismatch,

	"Content-Md5: " + helloMD5:                        nil,
	"Repr-Digest: sha-256=:" + helloSHA256[:43] + ":": nil,
	"Digest: SHA-256=" + helloSHA256:                  nil,
	"Content-Digest: sha-256=" + helloSHA256:          ErrInvalidDigest,
	"Content-Digest: sha-512=:" + helloSHA256 + ":":   ErrInvalidDigest,
	"Content-Digest: unixsum=:AAA=:":                  ErrInvalidDigest,
	"Content-Md5: ":                                   ErrInvalidDigest,
	"X-Holdfast-Sha256: ":                             ErrInvalidDigest,
}

func verifyContent(field, content string) error {
	name, value, _ := strings.Cut(field, ": ")
	digests, err := ParseDigests(&http.Request{Header: http.Header{name: {value}}})
	if err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, digests.WrapBody(strings.NewReader(content)))
	return digests.Verify(sha256.Sum256([]byte(content)))
}

func TestDigests(t *testing.T) {
	for field, expected := range digestCases {
		if err := verifyContent(field, "hello"); !errors.Is(err, expected) {
			t.Errorf("%q gives %v; expected %v", field, err, expected)
		}
	}
}

func FuzzNoDigestIsIgnored(f *testing.F) {
	for field := range digestCases {
		_, value, _ := strings.Cut(field, ": ")
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		for name := range digestHeaders {
			if field := name + ": " + value; verifyContent(field, "hello") == nil && verifyContent(field, "other") == nil {
				t.Errorf("%q accepts two different bodies", field)
			}
		}
	})
}
