package s3api

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// contentTagParameter binds a link to its object's content. The signature covers it, so it cannot be removed.
const contentTagParameter = "content_tag"

// computeContentTag identifies content without revealing contentHash, which can outlast the link as a right to read.
func computeContentTag(contentHash []byte) string {
	digest := sha256.Sum256(append([]byte("holdfast link "), contentHash...))
	return hex.EncodeToString(digest[:16])
}

// checkContentTag reports an object as absent if the request is a link to other content.
func (e *exchange) checkContentTag(object *names.Object) error {
	if !e.query.Has(contentTagParameter) || e.query.Get(contentTagParameter) == computeContentTag(object.Sha256) {
		return nil
	}
	return fmt.Errorf("%w: %v no longer has the content of this link", names.ErrNoObject, e.name)
}

// PresignRead returns a URL of endpoint that reads an object with a credential's authority, from now for lifetime, and
// only while the object's SHA-256 is contentHash.
func PresignRead(
	endpoint *url.URL, name names.Name, contentHash []byte, credential *auth.Credential, now time.Time, lifetime time.Duration,
) string {
	// The signature covers the Host header, which a browser sends in lower case and without a default port.
	host := strings.TrimSuffix(strings.ToLower(endpoint.Host), map[string]string{"http": ":80", "https": ":443"}[endpoint.Scheme])
	timestamp := now.UTC().Format(timestampLayout)
	s := &signature{timestamp: timestamp, scope: timestamp[:8] + "/us-east-1/s3/aws4_request", signedHeaders: "host", payloadHash: unsignedPayload}
	query := url.Values{
		"X-Amz-Algorithm": {signingAlgorithm}, "X-Amz-Credential": {credential.AccessKey + "/" + s.scope}, "X-Amz-Date": {timestamp},
		"X-Amz-Expires": {strconv.Itoa(int(lifetime.Seconds()))}, "X-Amz-SignedHeaders": {s.signedHeaders},
		contentTagParameter: {computeContentTag(contentHash)},
	}
	path := escapeURI("/"+name.Bucket+"/"+name.Key, true)
	s.key = deriveSigningKey(credential.SecretKey, s.scope)
	value := s.computeValue(signingAlgorithm, s.hashCanonicalRequest(&http.Request{Method: http.MethodGet, Host: host}, path, query))
	query.Set("X-Amz-Signature", string(value[:]))
	// A browser would remove the dot segments of a key such as "a/../b", unless its slashes are escaped.
	if strings.Contains(path+"/", "/./") || strings.Contains(path+"/", "/../") {
		path = "/" + name.Bucket + "/" + escapeURI(name.Key, false)
	}
	return endpoint.Scheme + "://" + host + path + "?" + query.Encode()
}
