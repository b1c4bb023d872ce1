package s3api

import (
	"cmp"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

// authorizeAnonymous admits only GetObject and HeadObject of a current object. found is nil for an unknown operation.
func (h *Handler) authorizeAnonymous(e *exchange, found *operation, isRead bool) (err error) {
	if found != nil && found.level == levelObject && found.subresource == "" && isRead && e.versionID == nil {
		if h.PublicRead {
			return nil
		}
		if e.publicBucket, err = h.Names.FindPublicBucket(e.ctx, e.name.Bucket); e.publicBucket != nil {
			httpheader.AllowCrossOriginRead(e.writer.Header())
			return nil
		}
	}
	return cmp.Or(err, newError(codeAccessDenied, "the request needs a signature of version 4"))
}

// authorizeCredential checks the request's own bucket. For a change, the name store checks the source of a copy, and
// each delete or overwrite of an object.
func (e *exchange) authorizeCredential(found *operation, isRead bool) error {
	credential := e.signature.credential
	if found.level != levelService {
		if err := credential.CheckBucket(e.name.Bucket); err != nil {
			return err
		}
	}
	if isRead {
		return nil
	}
	e.ctx = auth.NewActorContext(e.ctx, e.request, credential, e.requestID)
	return credential.CheckWrite()
}
