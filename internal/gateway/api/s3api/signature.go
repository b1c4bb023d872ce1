package s3api

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

const (
	signingAlgorithm     = "AWS4-HMAC-SHA256"
	timestampLayout      = "20060102T150405Z"
	unreservedCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~"
	expiredMessage       = "Request has expired"
	unsignedPayload      = "UNSIGNED-PAYLOAD"
	emptySHA256          = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	maxClockSkew         = 15 * time.Minute
	maxPresignedLifetime = 7 * 24 * time.Hour
	// maxSigningKeys is the size at which the cache of signing keys is emptied.
	maxSigningKeys = 4096
)

// signature is what a request declares about its signing. verifyRequest returns only authentic ones.
type signature struct {
	// credentialText is the access key, a slash and scope.
	credentialText, scope string
	timestamp             string
	signedHeaders         string
	payloadHash           string
	value                 string
	isPresigned           bool

	credential *auth.Credential
	key        *signingKey
}

// signingKey pools the signingStates of one derived key.
type signingKey struct{ states sync.Pool }

type signingState struct {
	mac hash.Hash
	// buffer is here because a slice that is passed to an interface's method cannot be on the stack.
	buffer []byte
}

func deriveSigningKey(secretKey, scope string) *signingKey {
	key := []byte("AWS4" + secretKey)
	for field := range strings.SplitSeq(scope, "/") {
		state := hmac.New(sha256.New, key)
		state.Write([]byte(field))
		key = state.Sum(nil)
	}
	return &signingKey{sync.Pool{New: func() any { return &signingState{mac: hmac.New(sha256.New, key)} }}}
}

// matchesText reports whether value is the MAC of text in hexadecimal.
func (k *signingKey) matchesText(value, text string) bool {
	state := k.states.Get().(*signingState)
	defer k.states.Put(state)
	state.mac.Reset()
	state.mac.Write([]byte(text))
	return hmac.Equal(hex.AppendEncode(nil, state.mac.Sum(nil)), []byte(value))
}

// matches reports whether value is the result of computeValue.
func (s *signature) matches(value, algorithm string, lines ...string) bool {
	expected := s.computeValue(algorithm, lines...)
	return hmac.Equal(expected[:], []byte(value))
}

// computeValue signs the algorithm, the request's time and scope, and lines. The result is hexadecimal.
func (s *signature) computeValue(algorithm string, lines ...string) (value [2 * sha256.Size]byte) {
	state := s.key.states.Get().(*signingState)
	defer s.key.states.Put(state)
	buffer := append(state.buffer[:0], algorithm...)
	buffer = append(append(append(append(buffer, '\n'), s.timestamp...), '\n'), s.scope...)
	for _, line := range lines {
		buffer = append(append(buffer, '\n'), line...)
	}
	state.mac.Reset()
	state.mac.Write(buffer)
	state.buffer = buffer
	hex.Encode(value[:], state.mac.Sum(buffer[:0]))
	return value
}

func hashToHex(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// verifier checks signatures of version 4, for any region.
type verifier struct {
	findCredential func(accessKey string) (*auth.Credential, error)
	// keys maps the credentialText of verified requests to their *signingKey. An access key's secret never changes.
	keys     sync.Map
	keyCount atomic.Int64
}

// verifyRequest returns nil and no error for a request without a signature.
func (v *verifier) verifyRequest(request *http.Request, query url.Values, now time.Time) (*signature, error) {
	s, err := parseSignature(request.Header, query)
	if s == nil {
		return nil, err
	}
	accessKey, _, _ := strings.Cut(s.credentialText, "/")
	if s.credential, err = v.findCredential(accessKey); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.checkTime(query, now), s.checkSignedHeaders(request.Header)); err != nil {
		return nil, err
	}
	cached, isCached := v.keys.Load(s.credentialText)
	if !isCached {
		cached = deriveSigningKey(s.credential.SecretKey, s.scope)
	}
	s.key = cached.(*signingKey)
	matchesPath := func(path string) bool {
		return s.matches(s.value, signingAlgorithm, s.hashCanonicalRequest(request, path, query))
	}
	// Some clients sign the path as they sent it, which may escape more or fewer characters than the canonical form.
	if !matchesPath(escapeURI(request.URL.Path, true)) && !matchesPath(request.URL.EscapedPath()) {
		return nil, newMismatchError(accessKey)
	}
	if !isCached {
		if v.keyCount.Add(1)%maxSigningKeys == 0 {
			v.keys.Clear()
		}
		v.keys.Store(strings.Clone(s.credentialText), s.key)
	}
	return s, nil
}

func newMismatchError(accessKey string) error {
	return newError(codeSignatureMismatch, "the signature differs from the one computed with the secret key of %s", accessKey)
}

func newVersion2Error(subject string) error {
	return newError(codeInvalidRequest, "the %s has a version 2 signature; use signature version 4 (%s), which is s3v4 in a client's configuration", subject, signingAlgorithm)
}

func parseSignature(header http.Header, query url.Values) (*signature, error) {
	authorization := header.Get("Authorization")
	s := &signature{payloadHash: header.Get("X-Amz-Content-Sha256"), isPresigned: query.Has("X-Amz-Algorithm")}
	algorithm, code := "", codeMalformedAuthorization
	switch {
	case s.isPresigned && authorization != "":
		return nil, newError(codeInvalidArgument, "the request has both an Authorization header and X-Amz-Algorithm")
	case s.isPresigned:
		algorithm, code = query.Get("X-Amz-Algorithm"), codeMalformedPresignedURL
		s.credentialText, s.timestamp = query.Get("X-Amz-Credential"), query.Get("X-Amz-Date")
		s.signedHeaders, s.value = query.Get("X-Amz-SignedHeaders"), query.Get("X-Amz-Signature")
		s.payloadHash = cmp.Or(query.Get("X-Amz-Content-Sha256"), s.payloadHash, unsignedPayload)
	case authorization != "":
		algorithm = s.parseAuthorization(authorization)
		s.timestamp, s.payloadHash = header.Get("X-Amz-Date"), cmp.Or(s.payloadHash, emptySHA256)
		if s.timestamp == "" {
			if date, err := http.ParseTime(header.Get("Date")); err == nil {
				s.timestamp = date.Format(timestampLayout)
			}
		}
	case query.Has("AWSAccessKeyId"):
		return nil, newVersion2Error("URL")
	default:
		return nil, nil
	}
	if err := s.parseScope(algorithm, code); err != nil {
		return nil, err
	}
	if s.signedHeaders == "" || s.value == "" {
		return nil, newError(code, "SignedHeaders or Signature is missing")
	}
	return s, nil
}

// parseScope sets s.scope, and checks it and the declared algorithm. code is that of a malformed value.
func (s *signature) parseScope(algorithm string, code errorCode) error {
	_, s.scope, _ = strings.Cut(s.credentialText, "/")
	switch {
	case algorithm != signingAlgorithm:
		return newError(codeInvalidRequest, "the signing algorithm is %.40q; use signature version 4 (%s)", algorithm, signingAlgorithm)
	case len(s.timestamp) != len(timestampLayout):
		return newError(code, "X-Amz-Date is %.40q; expected the form %s", s.timestamp, timestampLayout)
	case strings.Count(s.scope, "/") != 3 || !strings.HasSuffix(s.scope, "/s3/aws4_request") || !strings.HasPrefix(s.scope, s.timestamp[:8]+"/"):
		return newError(code, "Credential is %.200q; expected ACCESS_KEY/%s/REGION/s3/aws4_request", s.credentialText, s.timestamp[:8])
	}
	return nil
}

func (s *signature) parseAuthorization(authorization string) (algorithm string) {
	algorithm, fields, _ := strings.Cut(authorization, " ")
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			s.credentialText = value
		case "SignedHeaders":
			s.signedHeaders = value
		case "Signature":
			s.value = value
		}
	}
	return algorithm
}

func (s *signature) checkTime(query url.Values, now time.Time) error {
	signedAt, err := time.Parse(timestampLayout, s.timestamp)
	if err != nil {
		return newError(codeAccessDenied, "X-Amz-Date is %q; expected the form %s", s.timestamp, timestampLayout)
	}
	age := now.Sub(signedAt)
	if age < -maxClockSkew || (!s.isPresigned && age > maxClockSkew) {
		return newError(codeTimeSkewed, "the request's time %s differs from the gateway's %s by more than %v",
			s.timestamp, now.UTC().Format(timestampLayout), maxClockSkew)
	}
	if !s.isPresigned {
		return nil
	}
	seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 31)
	lifetime := time.Duration(seconds) * time.Second
	if err != nil || lifetime > maxPresignedLifetime {
		return newError(codeMalformedPresignedURL, "X-Amz-Expires is %.40q; expected at most %.0f seconds", query.Get("X-Amz-Expires"), maxPresignedLifetime.Seconds())
	}
	if age > lifetime {
		return newError(codeAccessDenied, "%s at %s", expiredMessage, signedAt.Add(lifetime).Format(timestampLayout))
	}
	return nil
}

// checkSignedHeaders requires that the signature covers every header that can change the operation.
func (s *signature) checkSignedHeaders(header http.Header) error {
	signed := slices.AppendSeq(make([]string, 0, 16), strings.SplitSeq(s.signedHeaders, ";"))
	// Repeating a long header's name would make the canonical request far larger than the request.
	for index := range signed[1:] {
		if signed[index] >= signed[index+1] || signed[index+1] != strings.ToLower(signed[index+1]) {
			return newError(codeMalformedAuthorization, "SignedHeaders is %.200q; expected distinct lowercase names in ascending order", s.signedHeaders)
		}
	}
	if !slices.Contains(signed, "host") {
		return newError(codeAccessDenied, "the header Host is not signed")
	}
	for name := range header {
		if hasAmazonPrefix(name) && name != "X-Amz-Content-Sha256" {
			if _, isSigned := slices.BinarySearch(signed, strings.ToLower(name)); !isSigned {
				return newError(codeAccessDenied, "the header %.100s is not signed", name)
			}
		}
	}
	return nil
}

func (s *signature) hashCanonicalRequest(request *http.Request, path string, query url.Values) string {
	buffer := make([]byte, 0, 512)
	buffer = append(append(append(append(buffer, request.Method...), '\n'), path...), '\n')
	var pairs [][2]string
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				pairs = append(pairs, [2]string{escapeURI(name, false), escapeURI(value, false)})
			}
		}
	}
	slices.SortFunc(pairs, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for index, pair := range pairs {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = append(append(append(buffer, pair[0]...), '='), pair[1]...)
	}
	buffer = append(buffer, '\n')
	for name := range strings.SplitSeq(s.signedHeaders, ";") {
		buffer = append(append(append(append(buffer, name...), ':'), getCanonicalHeader(request, name)...), '\n')
	}
	return hashToHex(append(append(append(append(buffer, '\n'), s.signedHeaders...), '\n'), s.payloadHash...))
}

// getCanonicalHeader also restores the headers that net/http removes from a request.
func getCanonicalHeader(request *http.Request, name string) string {
	switch name {
	case "host":
		return request.Host
	case "transfer-encoding":
		return strings.Join(request.TransferEncoding, ",")
	case "expect":
		return cmp.Or(request.Header.Get("Expect"), "100-continue")
	}
	value := strings.Join(request.Header.Values(name), ",")
	if strings.Contains(value, "  ") || strings.Contains(value, "\t") {
		value = strings.Join(strings.FieldsFunc(value, func(character rune) bool { return character == ' ' || character == '\t' }), " ")
	}
	return value
}

// escapeURI escapes every byte but the unreserved characters of RFC 3986 and, if keepSlashes is set, slashes.
func escapeURI(text string, keepSlashes bool) string {
	if keepSlashes && strings.Trim(text, unreservedCharacters+"/") == "" {
		return text
	}
	escaped := strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
	if keepSlashes {
		return strings.ReplaceAll(escaped, "%2F", "/")
	}
	return escaped
}
