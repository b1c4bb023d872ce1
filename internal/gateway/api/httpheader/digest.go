package httpheader

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"
)

// Errors for errors.Is.
var (
	// ErrInvalidDigest means that a request declares a digest that cannot be verified.
	ErrInvalidDigest = errors.New("invalid digest")
	// ErrDigestMismatch means that a body differs from a declared digest.
	ErrDigestMismatch = errors.New("digest mismatch")
	// ErrLengthRequired means that the end of a request's body is unknown.
	ErrLengthRequired = errors.New("an upload needs Content-Length, or a chunked body over HTTP/1.1")
)

const sha256Name = "sha-256"

var digestAlgorithms = map[string]func() hash.Hash{"md5": md5.New, "sha": sha1.New, sha256Name: sha256.New, "sha-512": sha512.New}

// digestHeaders describes each header's syntax. Without an algorithm, the value is a list of algorithm=digest.
var digestHeaders = map[string]struct {
	algorithm, format string
	decode            func(string) ([]byte, error)
}{
	"X-Holdfast-Sha256": {sha256Name, "hexadecimal", hex.DecodeString},
	"Content-Md5":       {"md5", "base64", base64.StdEncoding.DecodeString}, // RFC 1864
	"Digest":            {"", "base64", base64.StdEncoding.DecodeString},    // RFC 3230
	"Content-Digest":    {"", "base64 between colons", decodeByteSequence},  // RFC 9530
	"Repr-Digest":       {"", "base64 between colons", decodeByteSequence},  // An upload is a whole representation.
}

// IsDigestHeader reports whether ParseDigests reads the header with the canonical name.
func IsDigestHeader(name string) bool { return digestHeaders[name].decode != nil }

// decodeByteSequence decodes a byte sequence of RFC 8941, whose padding is optional.
func decodeByteSequence(text string) ([]byte, error) {
	if len(text) < 2 || text[0] != ':' || text[len(text)-1] != ':' {
		return nil, ErrInvalidDigest
	}
	return base64.RawStdEncoding.DecodeString(strings.TrimRight(text[1:len(text)-1], "="))
}

type declaredDigest struct {
	headerName, algorithm string
	value                 []byte
}

// Digests verifies the digests that one request declares for its body.
type Digests struct {
	request  *http.Request
	declared []declaredDigest
	// hashes lacks SHA-256, which every caller computes anyway.
	hashes map[string]hash.Hash
}

// ParseDigests fails for any declaration that Verify could not check.
func ParseDigests(request *http.Request) (*Digests, error) {
	d := &Digests{request: request, hashes: map[string]hash.Hash{}}
	for name := range digestHeaders {
		for _, value := range request.Header[name] {
			for member := range strings.SplitSeq(value, ",") {
				if err := d.addDigest(name, strings.Trim(member, " \t")); err != nil {
					return nil, err
				}
			}
		}
	}
	return d, d.checkTrailer()
}

func (d *Digests) addDigest(headerName, text string) error {
	syntax := digestHeaders[headerName]
	algorithm := syntax.algorithm
	if algorithm == "" {
		algorithm, text, _ = strings.Cut(text, "=")
		algorithm = strings.ToLower(algorithm)
	}
	newHash := digestAlgorithms[algorithm]
	if newHash == nil {
		return fmt.Errorf("%w: %s has the algorithm %.40q; expected sha-256, sha-512, sha or md5", ErrInvalidDigest, headerName, algorithm)
	}
	state := newHash()
	value, err := syntax.decode(text)
	if err != nil || len(value) != state.Size() {
		return fmt.Errorf("%w: %s has the value %.100q; expected %d bytes in %s", ErrInvalidDigest, headerName, text, state.Size(), syntax.format)
	}
	if algorithm != sha256Name {
		d.hashes[algorithm] = state
	}
	d.declared = append(d.declared, declaredDigest{headerName, algorithm, value})
	return nil
}

func (d *Digests) checkTrailer() error {
	for name := range d.request.Trailer {
		// S3 verifies the field that X-Amz-Trailer names, inside the aws-chunked body.
		if !strings.EqualFold(name, d.request.Header.Get("X-Amz-Trailer")) {
			return fmt.Errorf("%w: the trailer field %.100q is not supported; send it in the header", ErrInvalidDigest, name)
		}
	}
	return nil
}

// WrapBody returns a reader of body that computes the declared digests.
func (d *Digests) WrapBody(body io.Reader) io.Reader {
	for _, state := range d.hashes {
		body = io.TeeReader(body, state)
	}
	return body
}

// Verify is called with the body's SHA-256, after all of the body was read through WrapBody.
func (d *Digests) Verify(bodySHA256 [32]byte) error {
	for _, declared := range d.declared {
		actual := bodySHA256[:]
		if declared.algorithm != sha256Name {
			actual = d.hashes[declared.algorithm].Sum(nil)
		}
		if !bytes.Equal(actual, declared.value) {
			return fmt.Errorf("%w: the content's %s is %x; %s declares %x", ErrDigestMismatch, declared.algorithm, actual, declared.headerName, declared.value)
		}
	}
	return d.checkTrailer()
}

// CheckUploadFraming fails for a request that declares no body, not even an empty one. net/http presents it as empty,
// whatever follows its header.
func CheckUploadFraming(request *http.Request) error {
	if request.ContentLength == 0 && request.Header["Content-Length"] == nil {
		return ErrLengthRequired
	}
	return nil
}

// ListContentCodings returns the codings of Content-Encoding in lower case, without "identity".
func ListContentCodings(header http.Header) (codings []string) {
	for _, value := range header["Content-Encoding"] {
		for coding := range strings.SplitSeq(strings.ToLower(value), ",") {
			if coding = strings.Trim(coding, " \t"); coding != "" && coding != "identity" {
				codings = append(codings, coding)
			}
		}
	}
	return codings
}
