package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// permission is what an operation requires of a credential. Each value includes those before it.
type permission uint8

const (
	permissionNone permission = iota
	// permissionPublicRead is permissionRead, unless the request is anonymous and its bucket is public.
	permissionPublicRead
	permissionRead
	permissionWrite
	permissionDelete
	permissionPurge
)

// scope decides whether a credential that is limited to buckets may use an operation. By default it may not.
type scope uint8

const (
	scopeCluster scope = iota
	// scopeBucket requires the path's bucket.
	scopeBucket
	// scopeNamedFile requires the bucket in client.NameHeader, and that this name refers to the path's hash.
	scopeNamedFile
	// scopeAny is for operations that reveal nothing about other buckets.
	scopeAny
)

// setScope returns o.
func (o *operation) setScope(value scope) *operation {
	o.scope = value
	return o
}

// authorizeRequest sets current.credential or current.publicBucket, unless the operation requires no permission.
func (h *Handler) authorizeRequest(current *exchange, found *operation) (err error) {
	if found.permission == permissionNone {
		return nil
	}
	current.credential, err = h.authenticateRequest(current.request)
	switch {
	case errors.Is(err, auth.ErrNoToken) && found.permission == permissionPublicRead:
		return h.authorizeByName(current, found.scope, err)
	case err != nil:
		return err
	case found.permission == permissionPurge:
		err = current.credential.CheckPurge()
	case found.permission == permissionDelete:
		err = current.credential.CheckDelete()
	case found.permission == permissionWrite:
		err = current.credential.CheckWrite()
	}
	if err == nil && found.scope != scopeAny && current.credential.IsBucketLimited() {
		err = h.authorizeByName(current, found.scope, current.credential.CheckCluster())
	}
	if found.permission >= permissionWrite {
		current.ctx = auth.NewActorContext(current.ctx, current.request, current.credential, current.requestID)
		auth.GetActor(current.ctx).ReplacedVersion = current.request.Header.Get(client.ReplacesHeader)
	}
	return err
}

// authorizeByName returns refusal unless the request has a name in a bucket that is open to the client.
func (h *Handler) authorizeByName(current *exchange, required scope, refusal error) (err error) {
	if required == scopeCluster || h.config.Names == nil {
		return refusal
	}
	ctx, store := current.ctx, h.config.Names.Store
	if required == scopeNamedFile {
		current.name = parseNameHeader(current.request.Header)
	}
	switch {
	case current.name.Bucket == "":
		return refusal
	case current.credential == nil:
		if current.publicBucket, err = store.FindPublicBucket(ctx, current.name.Bucket); current.publicBucket == nil {
			return cmp.Or(err, refusal)
		}
		httpheader.AllowCrossOriginRead(current.writer.Header())
	case !current.credential.HasBucket(current.name.Bucket):
		return refusal
	}
	if required != scopeNamedFile {
		return nil
	}
	// The answer depends only on the name, so it does not tell whether the archive has the hash.
	object, err := store.Stat(ctx, current.name)
	if err == nil && !bytes.Equal(object.Sha256, current.sha256[:]) {
		return newError(http.StatusNotFound, "not_found", "%v has SHA-256 %x; expected %s", current.name, object.Sha256, current.hashText)
	}
	return err
}

// parseNameHeader returns the empty name if client.NameHeader is absent or has an invalid escape.
func parseNameHeader(header http.Header) (name names.Name) {
	text, _ := url.PathUnescape(header.Get(client.NameHeader))
	name.Bucket, name.Key, _ = strings.Cut(text, "/")
	return name
}

func (h *Handler) authenticateRequest(request *http.Request) (*auth.Credential, error) {
	return h.config.Keyring.AuthenticateBearer(request.Header.Get("Authorization"))
}
