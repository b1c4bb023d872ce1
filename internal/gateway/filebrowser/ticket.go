package filebrowser

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// ticketLifetime covers a long video, whose player keeps asking for ranges.
const ticketLifetime = 6 * time.Hour

// ticket is a signed URL. It has no state on a gateway, so every gateway accepts it.
type ticket struct {
	name names.Name
	// versionID is empty for the current object.
	versionID string
	accessKey string
	// expiresAt is in Unix seconds.
	expiresAt int64
}

func (t ticket) computeSignature(credential *auth.Credential) string {
	// S3's keys derive from the secret with the prefix "AWS4", so no signature of one kind is valid as the other.
	mac := hmac.New(sha256.New, []byte("ticket"+credential.SecretKey))
	fmt.Fprintf(mac, "%q %q %q %d", t.name.Bucket, t.name.Key, t.versionID, t.expiresAt)
	return hex.EncodeToString(mac.Sum(nil))
}

func (t ticket) formatURL(credential *auth.Credential) string {
	return contentPath + "?" + url.Values{
		"bucket": {t.name.Bucket}, "key": {t.name.Key}, "version_id": {t.versionID}, "access_key": {t.accessKey},
		"expires": {strconv.FormatInt(t.expiresAt, 10)}, "signature": {t.computeSignature(credential)},
	}.Encode()
}

// parseTicket takes the fields that location has, and leaves the others empty.
func parseTicket(location *url.URL) (parsed ticket, signature string) {
	query := location.Query()
	expiresAt, _ := strconv.ParseInt(query.Get("expires"), 10, 64) // An invalid time has no valid signature.
	name := names.Name{Bucket: query.Get("bucket"), Key: query.Get("key")}
	return ticket{name, query.Get("version_id"), query.Get("access_key"), expiresAt}, query.Get("signature")
}

// newTicket returns a ticket for the name and version in a request's query.
func newTicket(request *http.Request, credential *auth.Credential) ticket {
	created, _ := parseTicket(request.URL)
	created.accessKey, created.expiresAt = credential.AccessKey, time.Now().Add(ticketLifetime).Unix()
	return created
}

func (t ticket) verifySignature(signature string, credential *auth.Credential, now time.Time) error {
	if !hmac.Equal([]byte(signature), []byte(t.computeSignature(credential))) {
		return fmt.Errorf("%w: the ticket's signature is wrong", auth.ErrForbidden)
	}
	if now.Unix() > t.expiresAt {
		return fmt.Errorf("%w: the ticket has expired; open the file again in the file browser", auth.ErrForbidden)
	}
	return nil
}

// serveTicket calls serve for an authentic ticket of a valid credential. serve returns an error only before it starts its response.
func (h *handler) serveTicket(serve func(http.ResponseWriter, *http.Request, ticket, *auth.Credential) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		presented, signature := parseTicket(request.URL)
		credential, err := h.Keyring.FindCredential(presented.accessKey)
		if err == nil {
			err = presented.verifySignature(signature, credential, time.Now())
		}
		if err == nil {
			err = serve(writer, request, presented, credential)
		}
		if err != nil {
			h.writeError(writer, request, err)
		}
	}
}

func (*handler) issueContentTicket(request *http.Request, credential *auth.Credential) (any, error) {
	issued := newTicket(request, credential)
	return map[string]string{"url": issued.formatURL(credential)}, cmp.Or(issued.name.Validate(), credential.Authorize(auth.ActionRead, auth.Key(issued.name.Bucket, issued.name.Key)))
}

// serveContent passes the read to the HTTP API, with the token of the ticket's credential.
func (h *handler) serveContent(writer http.ResponseWriter, request *http.Request, presented ticket, credential *auth.Credential) error {
	query := url.Values{httpheader.PlayerParameter: {"true"}}
	if presented.versionID != "" {
		query.Set("version_id", presented.versionID)
	}
	read := request.Clone(request.Context())
	read.URL = &url.URL{Path: "/v1/buckets/" + presented.name.Bucket + "/objects/" + presented.name.Key, RawQuery: query.Encode()}
	read.RequestURI = read.URL.RequestURI()
	read.Header.Set("Authorization", "Bearer "+credential.GetToken())
	if request.URL.Query().Get("download") == "true" {
		writer = downloadWriter{writer}
	}
	h.api.ServeHTTP(writer, read)
	return nil
}

// downloadWriter omits an object's Content-Encoding, because a browser would save the decoded bytes, and only the first member of a gzip file.
type downloadWriter struct{ http.ResponseWriter }

func (w downloadWriter) WriteHeader(status int) {
	w.Header().Del("Content-Encoding")
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w downloadWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
