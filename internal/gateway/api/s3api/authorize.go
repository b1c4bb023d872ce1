package s3api

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// authorizeAnonymous admits only GetObject and HeadObject of a current object. found is nil for an unknown operation.
func (h *Handler) authorizeAnonymous(e *exchange, found *operation, isRead bool) (err error) {
	if found != nil && found.level == levelObject && found.subresource == "" && isRead && !e.query.Has("versionId") {
		if h.PublicRead {
			var isPrivate bool
			if isPrivate, err = h.Names.HasPrivatePrefix(e.ctx, e.name); err == nil && !isPrivate {
				return nil
			}
		} else if e.publicBucket, err = h.Names.FindPublicBucket(e.ctx, e.name); e.publicBucket != nil {
			httpheader.AllowCrossOriginRead(e.writer.Header())
			return nil
		}
	}
	return cmp.Or(err, newError(codeAccessDenied, "the request needs a signature of version 4"))
}

// discoveryOperations are the reads of a bucket that clients send before they use any of its keys.
var discoveryOperations = []string{"HeadBucket", "GetBucketLocation", "GetBucketVersioning", "GetObjectLockConfiguration"}

// authorizeCredential checks the request's own name. For a change, the name store checks the source of a copy, and
// each delete or overwrite of an object.
func (e *exchange) authorizeCredential(found *operation, isRead bool) error {
	credential := e.signature.credential
	if !isRead {
		e.ctx = auth.NewActorContext(e.ctx, e.request, credential, e.requestID)
	}
	action, resource := e.describeAccess(found, isRead)
	if isRead && credential.IsDirectoryLookup(action, resource) {
		return names.NewDirectoryError(e.name)
	}
	return credential.Authorize(action, resource)
}

// describeAccess returns what an operation needs. One that is not named here needs its whole key or bucket.
func (e *exchange) describeAccess(found *operation, isRead bool) (auth.Action, auth.Resource) {
	bucket, action := e.name.Bucket, auth.ActionWrite
	// An uploader resumes by listing the parts of its upload.
	if isRead && (found.name != "ListParts" || e.signature.credential.Allows(auth.ActionRead, auth.SomeBucket())) {
		action = auth.ActionRead
	}
	switch {
	case found.level == levelService:
		return auth.ActionDiscover, auth.SomeBucket()
	case found.level == levelObject:
		return action, auth.Key(bucket, e.name.Key)
	case slices.Contains(discoveryOperations, found.name):
		return auth.ActionDiscover, auth.SomeKey(bucket)
	case isRead && slices.Contains(found.parameters, "prefix"):
		return auth.ActionList, auth.Prefix(bucket, e.query.Get("prefix"))
	case found.name == "CreateBucket" || found.name == "DeleteObjects":
		return auth.ActionWrite, auth.SomeKey(bucket)
	case found.name == "DeleteBucket":
		return auth.ActionDelete, auth.Prefix(bucket, "")
	}
	return action, auth.Prefix(bucket, "")
}
