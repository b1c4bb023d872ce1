package s3api

import (
	"slices"
	"strings"
)

const (
	aclHeader     = "X-Amz-Acl"
	aclPrivate    = "private"
	aclPublicRead = "public-read"
)

// aclOperations create what a canned ACL applies to.
var aclOperations = []string{"PutObject", "CopyObject", "CreateMultipartUpload", "CreateBucket"}

// checkCannedACL accepts an ACL only if the bucket's settings give the access that it asks for. No ACL is stored.
func (h *Handler) checkCannedACL(e *exchange, operationName string) error {
	acl := strings.ToLower(e.request.Header.Get(aclHeader))
	if acl != aclPrivate && acl != aclPublicRead || !slices.Contains(aclOperations, operationName) {
		return nil
	}
	newRefusal := func(cause string) error {
		return newError(codeNotImplemented, "x-amz-acl is %s, but %s bucket %.100q; omit the header, or send bucket-owner-full-control", acl, cause, e.name.Bucket)
	}
	if acl == aclPublicRead && e.name.Key == "" {
		return newRefusal("anonymous clients cannot list")
	}
	publicBucket, err := h.Names.FindPublicBucket(e.ctx, e.name.Bucket)
	switch {
	case err != nil:
		return err
	case acl == aclPrivate && (h.PublicRead || publicBucket != nil):
		return newRefusal("anyone can read every object in")
	case acl == aclPublicRead && !h.PublicRead && publicBucket == nil:
		return newRefusal("no anonymous client can read an object in")
	}
	return nil
}
