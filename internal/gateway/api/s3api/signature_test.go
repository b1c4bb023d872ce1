package s3api

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

var (
	testCredential = aws.Credentials{AccessKeyID: "ACCESS", SecretAccessKey: "secret"}
	testTime       = time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
	testVerifier   = &verifier{findCredential: func(accessKey string) (*auth.Credential, error) {
		if accessKey != testCredential.AccessKeyID {
			return nil, auth.ErrInvalidCredential
		}
		return &auth.Credential{AccessKey: accessKey, SecretKey: testCredential.SecretAccessKey}, nil
	}}
)

func newTestRequest(t testing.TB, target string, body io.Reader) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://127.0.0.1"+target, body)
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func signTestRequest(t testing.TB, isPresigned bool) *http.Request {
	request, sdk := newTestRequest(t, "/bucket/a%20b/../c?X-Amz-Expires=60&a-b=1&a=2", nil), v4.NewSigner(func(options *v4.SignerOptions) {
		options.DisableURIPathEscaping = true
	})
	var err error
	if isPresigned {
		var link string
		link, _, err = sdk.PresignHTTP(t.Context(), testCredential, request, unsignedPayload, "s3", "any", testTime)
		request = newTestRequest(t, strings.TrimPrefix(link, "http://127.0.0.1"), nil)
	} else {
		err = sdk.SignHTTP(t.Context(), testCredential, request, emptySHA256, "s3", "any", testTime)
	}
	if err != nil {
		t.Fatal(err)
	}
	return request
}

func TestVerifyRequest(t *testing.T) {
	for _, test := range []struct {
		name                    string
		age                     time.Duration
		edit                    func(*http.Request)
		headerCode, presignCode string
	}{
		{name: "unchanged", age: time.Minute},
		{name: "expired", age: 61 * time.Second, presignCode: "AccessDenied"},
		{name: "old", age: 16 * time.Minute, headerCode: "RequestTimeTooSkewed", presignCode: "AccessDenied"},
		{name: "future", age: -16 * time.Minute, headerCode: "RequestTimeTooSkewed", presignCode: "RequestTimeTooSkewed"},
		{"method", 0, func(r *http.Request) { r.Method = http.MethodDelete }, "SignatureDoesNotMatch", "SignatureDoesNotMatch"},
		{"path", 0, func(r *http.Request) { r.URL.Path = "/bucket/c" }, "SignatureDoesNotMatch", "SignatureDoesNotMatch"},
		{"query", 0, func(r *http.Request) { r.URL.RawQuery += "&acl" }, "SignatureDoesNotMatch", "SignatureDoesNotMatch"},
		{"host", 0, func(r *http.Request) { r.Host = "127.0.0.1:1" }, "SignatureDoesNotMatch", "SignatureDoesNotMatch"},
		{"header", 0, func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, "AccessDenied", "AccessDenied"},
	} {
		for isPresigned, expected := range map[bool]string{false: test.headerCode, true: test.presignCode} {
			request := signTestRequest(t, isPresigned)
			if test.edit != nil {
				test.edit(request)
			}
			verified, err := testVerifier.verifyRequest(request, request.URL.Query(), testTime.Add(test.age))
			if response, _ := errors.AsType[*apiError](err); (verified != nil) != (expected == "") || (verified == nil && response.Code != expected) {
				t.Errorf("%s, presigned %v: the error is %v; expected %q", test.name, isPresigned, err, expected)
			}
		}
	}
}

func FuzzVerifyRequest(f *testing.F) {
	header, link := signTestRequest(f, false), signTestRequest(f, true)
	f.Add(header.Header.Get("Authorization"), header.Header.Get("X-Amz-Date"), header.URL.RawQuery)
	f.Add("", "", link.URL.RawQuery)
	f.Fuzz(func(t *testing.T, authorization, date, rawQuery string) {
		request := newTestRequest(t, header.URL.EscapedPath(), nil)
		request.Header.Set("Authorization", authorization)
		if date != "" {
			request.Header.Set("X-Amz-Date", date)
		}
		query, _ := url.ParseQuery(rawQuery)
		if verified, _ := testVerifier.verifyRequest(request, query, testTime); verified != nil {
			query.Del("X-Amz-Signature")
			expected := link.URL.Query()
			if expected.Del("X-Amz-Signature"); query.Encode() != expected.Encode() && query.Encode() != header.URL.Query().Encode() {
				t.Fatalf("accepted the query %q, which was never signed", rawQuery)
			}
		}
	})
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// encodeSignedChunks returns minio-go's encoding of content, with a signed trailer.
func encodeSignedChunks(t testing.TB, content []byte) (*signature, []byte) {
	request := newTestRequest(t, "/bucket/key", bytes.NewReader(content))
	request.Trailer = http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}}
	request = signer.StreamingSignV4(request, testCredential.AccessKeyID, testCredential.SecretAccessKey, "", "any", int64(len(content)), testTime, closableHash{sha256.New()})
	verified, verifyErr := testVerifier.verifyRequest(request, nil, testTime)
	encoded, readErr := io.ReadAll(request.Body)
	if err := errors.Join(verifyErr, readErr); err != nil {
		t.Fatal(err)
	}
	return verified, encoded
}

func TestChunkedReaderDetectsEveryChangeToContent(t *testing.T) {
	content := []byte("the content of one chunk")
	verified, encoded := encodeSignedChunks(t, content)
	decode := func(data []byte) (string, error) {
		reader := newChunkedReader(iotest.OneByteReader(bytes.NewReader(data)), verified)
		decoded, err := io.ReadAll(reader)
		return fmt.Sprint(string(decoded), reader.trailer), err
	}
	expected := string(content) + "map[X-Amz-Checksum-Crc32:[AAAAAA==]]"
	if decoded, err := decode(encoded); err != nil || decoded != expected {
		t.Fatalf("decoded %q with error %v; expected %q", decoded, err, expected)
	}
	for index := range encoded {
		changed := bytes.Clone(encoded)
		changed[index] ^= 1
		if decoded, err := decode(changed); err == nil && decoded != expected {
			t.Errorf("a flipped bit at offset %d gives %q without an error", index, decoded)
		}
		if decoded, err := decode(encoded[:index]); err == nil && !strings.HasPrefix(decoded, string(content)) {
			t.Errorf("truncation to %d bytes gives %q without an error", index, decoded)
		}
	}
}

func FuzzChunkedReader(f *testing.F) {
	content := []byte("content")
	verified, encoded := encodeSignedChunks(f, content)
	f.Add(encoded)
	f.Add([]byte("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := io.ReadAll(newChunkedReader(bytes.NewReader(data), verified)); err == nil && !bytes.Equal(decoded, content) {
			t.Fatalf("accepted %q, which was never signed", decoded)
		}
		whole, wholeErr := io.ReadAll(newChunkedReader(bytes.NewReader(data), nil))
		bytewise, bytewiseErr := io.ReadAll(iotest.OneByteReader(newChunkedReader(iotest.OneByteReader(bytes.NewReader(data)), nil)))
		if !bytes.Equal(whole, bytewise) || (wholeErr == nil) != (bytewiseErr == nil) {
			t.Fatalf("the result depends on the size of reads: %q (%v) and %q (%v)", whole, wholeErr, bytewise, bytewiseErr)
		}
	})
}

func BenchmarkVerifyRequest(b *testing.B) {
	request := newTestRequest(b, "/archive/1998/harbour.jpg", nil)
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if err := v4.NewSigner().SignHTTP(b.Context(), testCredential, request, unsignedPayload, "s3", "any", testTime); err != nil {
		b.Fatal(err)
	}
	for b.ReportAllocs(); b.Loop(); {
		if verified, err := testVerifier.verifyRequest(request, nil, testTime); verified == nil {
			b.Fatal(err)
		}
	}
}

func TestVersion2LinkErrorNamesTheSetting(t *testing.T) {
	_, err := parseSignature(http.Header{}, url.Values{"AWSAccessKeyId": {"ACCESS"}})
	if !strings.Contains(fmt.Sprint(err), "s3v4") {
		t.Errorf("the error is %v; expected it to name the client setting s3v4", err)
	}
}
