package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// noAction marks an operation that needs no credential.
const noAction auth.Action = 0

// auditedActions give a request's context its auth.Actor.
const auditedActions = auth.ActionWrite | auth.ActionDelete | auth.ActionPurge | auth.ActionBackUp | auth.ActionInvite

// scope says which resource an operation's action applies to.
type scope uint8

const (
	scopeCluster scope = iota
	// scopeKey is the path's name.
	scopeKey
	// scopeListing is the keys that the query selects in the path's bucket.
	scopeListing
	// scopeBucket is the whole of the path's bucket.
	scopeBucket
	// scopeSomeKey is any key of the path's bucket.
	scopeSomeKey
	// scopeSomeBucket is for operations that omit what the credential may not see.
	scopeSomeBucket
	// scopeNamedFile is the cluster, or else the name in client.NameHeader, if that refers to the path's hash.
	scopeNamedFile
)

// setScope returns o.
func (o *operation) setScope(value scope) *operation {
	o.scope = value
	return o
}

// allowAnonymous returns read, which then needs no token in a public bucket, or under Config.PublicRead, except below a private prefix.
func (h *Handler) allowAnonymous(read *operation) *operation {
	if read.allowsAnonymous = true; h.config.PublicRead && read.scope == scopeNamedFile {
		read.action = noAction
	}
	return read
}

func (o *operation) getResource(current *exchange) auth.Resource {
	switch name := current.name; o.scope {
	case scopeKey:
		return auth.Key(name.Bucket, name.Key)
	case scopeListing:
		// checkRequest refuses a repeated parameter.
		query := current.request.URL.Query()
		if query.Has("key") && slices.Contains(o.parameters, "key") {
			return auth.Key(name.Bucket, query.Get("key"))
		}
		return auth.Prefix(name.Bucket, query.Get("prefix"))
	case scopeBucket:
		return auth.Prefix(name.Bucket, "")
	case scopeSomeKey:
		return auth.SomeKey(name.Bucket)
	case scopeSomeBucket:
		return auth.SomeBucket()
	default:
		return auth.Cluster()
	}
}

// authorizeRequest sets current.credential or current.publicBucket, unless the operation has noAction or Config.PublicRead admits it.
func (h *Handler) authorizeRequest(current *exchange, found *operation) (err error) {
	if found.action == noAction {
		return nil
	}
	if found.allowsAnonymous && h.config.PublicRead {
		if isPrivate, err := h.config.Names.Store.HasPrivatePrefix(current.ctx, current.name); err != nil || !isPrivate {
			return err
		}
	}
	current.credential, err = h.authenticateRequest(current.request)
	if errors.Is(err, auth.ErrNoToken) && found.allowsAnonymous {
		return h.authorizeAnonymous(current, found.scope, err)
	} else if err != nil {
		return err
	}
	if found.scope == scopeNamedFile && !current.credential.Allows(found.action, auth.Cluster()) {
		err = h.authorizeByName(current, found.action)
	} else if resource := found.getResource(current); found.action&auditedActions == 0 && current.credential.IsDirectoryLookup(found.action, resource) {
		if current.isDirectoryLookup = true; found.scope == scopeKey {
			err = names.NewDirectoryError(current.name)
		}
	} else {
		err = current.credential.Authorize(found.action, resource)
	}
	if found.action&auditedActions != 0 {
		current.ctx = auth.NewActorContext(current.ctx, current.request, current.credential, current.requestID)
		auth.GetActor(current.ctx).ReplacedVersion = current.request.Header.Get(client.ReplacesHeader)
	}
	return err
}

// authorizeAnonymous returns refusal unless the request has a name in a public bucket.
func (h *Handler) authorizeAnonymous(current *exchange, required scope, refusal error) (err error) {
	if required == scopeNamedFile {
		current.name = parseNameHeader(current.request.Header)
	}
	if current.name.Bucket == "" || h.config.Names == nil {
		return refusal
	}
	if current.publicBucket, err = h.config.Names.Store.FindPublicBucket(current.ctx, current.name); current.publicBucket == nil {
		return cmp.Or(err, refusal)
	}
	if httpheader.AllowCrossOriginRead(current.writer.Header()); required == scopeNamedFile {
		return h.checkNamedFile(current)
	}
	return nil
}

// authorizeByName lets a credential that is limited to names use the hash of one of them.
func (h *Handler) authorizeByName(current *exchange, action auth.Action) error {
	current.name = parseNameHeader(current.request.Header)
	if h.config.Names == nil || !current.credential.Allows(action, auth.Key(current.name.Bucket, current.name.Key)) {
		return current.credential.Authorize(action, auth.Cluster())
	}
	return h.checkNamedFile(current)
}

func (h *Handler) checkNamedFile(current *exchange) error {
	// The answer depends only on the name, so it does not tell whether the archive has the hash.
	object, err := h.config.Names.Store.Stat(current.ctx, current.name)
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
