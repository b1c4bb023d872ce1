package s3api

// No ACL is stored. A read describes the access that the bucket's settings give, and a change is accepted only if it asks
// for that access.

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

const (
	aclHeader     = "X-Amz-Acl"
	aclPrivate    = "private"
	aclPublicRead = "public-read"

	allUsersURI     = "http://acs.amazonaws.com/groups/global/AllUsers"
	schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
)

// aclOperations create what a canned ACL applies to.
var aclOperations = []string{"PutObject", "PostObject", "CopyObject", "CreateMultipartUpload", "CreateBucket"}

// isPublic reports whether anyone can read version, which is nil for the bucket's current objects.
func (h *Handler) isPublic(e *exchange, version *names.Object) (bool, error) {
	if isRetained := version.GetRetention() != nil; isRetained || h.PublicRead {
		return !isRetained, nil
	}
	publicBucket, err := h.Names.FindPublicBucket(e.ctx, e.name.Bucket)
	return publicBucket != nil, err
}

// checkACL accepts a canned ACL only if it is true. version is that of isPublic.
func (h *Handler) checkACL(e *exchange, acl string, version *names.Object) error {
	if acl = strings.ToLower(acl); acl != aclPrivate && acl != aclPublicRead {
		return nil
	}
	newRefusal := func(cause string) error {
		return newError(codeNotImplemented, "the ACL is %s, but %s bucket %.100q; change that with holdfast bucket set, omit the ACL, or send bucket-owner-full-control",
			acl, cause, e.name.Bucket)
	}
	if acl == aclPublicRead && e.name.Key == "" {
		return newRefusal("anonymous clients cannot list")
	}
	switch isPublic, err := h.isPublic(e, version); {
	case err != nil:
		return err
	case acl == aclPrivate && isPublic:
		return newRefusal("anyone can read every object in")
	case acl == aclPublicRead && version.GetRetention() != nil:
		return newRefusal("no anonymous client can read a retained version in")
	case acl == aclPublicRead && !isPublic:
		return newRefusal("no anonymous client can read an object in")
	}
	return nil
}

type grantee struct {
	// A prefix in a name is literal in encoding/xml's output, and clients look for exactly xsi:type.
	Namespace            string `xml:"xmlns:xsi,attr"`
	Type                 string `xml:"xsi:type,attr"`
	ID, DisplayName, URI string `xml:",omitempty"`
}

type grant struct {
	Grantee    grantee
	Permission string
}

type accessControlPolicy struct {
	Owner  *owner
	Grants []grant `xml:"AccessControlList>Grant"`
}

// parseAccessControlPolicy returns the canned ACL that equals a policy.
func parseAccessControlPolicy(data []byte) (string, error) {
	var policy struct {
		XMLName xml.Name `xml:"AccessControlPolicy"`
		accessControlPolicy
	}
	if err := decodeXML(data, &policy); err != nil {
		return "", err
	}
	isOwnerGrant := func(entry grant) bool {
		return entry.Grantee.ID == archiveOwner.ID && entry.Permission == "FULL_CONTROL"
	}
	isPublicGrant := func(entry grant) bool { return entry.Grantee.URI == allUsersURI && entry.Permission == "READ" }
	switch {
	case policy.Owner != nil && policy.Owner.ID != archiveOwner.ID:
		return "", newError(codeAccessDenied, "the ACL's owner is %.100q; expected %q", policy.Owner.ID, archiveOwner.ID)
	case !slices.ContainsFunc(policy.Grants, isOwnerGrant) || slices.ContainsFunc(policy.Grants, func(entry grant) bool { return !isOwnerGrant(entry) && !isPublicGrant(entry) }):
		return "", newError(codeNotImplemented, "an ACL must grant FULL_CONTROL to %q, and may grant only READ to AllUsers besides", archiveOwner.ID)
	case slices.ContainsFunc(policy.Grants, isPublicGrant):
		return aclPublicRead, nil
	}
	return aclPrivate, nil
}

// statACLSubject returns nil for a bucket.
func (h *Handler) statACLSubject(e *exchange) (*names.Object, error) {
	if e.name.Key != "" {
		return h.statVersion(e)
	}
	_, err := h.Names.StatBucket(e.ctx, e.name.Bucket)
	return nil, err
}

// getACL answers for a bucket or an object. A bucket's READ would allow listings, so no bucket has it.
func (h *Handler) getACL(e *exchange) error {
	version, err := h.statACLSubject(e)
	isPublic := false
	if version != nil {
		isPublic, err = h.isPublic(e, version)
	}
	if err != nil {
		return err
	}
	policy := accessControlPolicy{archiveOwner, []grant{{grantee{schemaNamespace, "CanonicalUser", archiveOwner.ID, archiveOwner.DisplayName, ""}, "FULL_CONTROL"}}}
	if isPublic {
		policy.Grants = append(policy.Grants, grant{grantee{Namespace: schemaNamespace, Type: "Group", URI: allUsersURI}, "READ"})
	}
	return e.writeXML("AccessControlPolicy", policy)
}

// putACL answers for a bucket or an object, and changes nothing.
func (h *Handler) putACL(e *exchange) error {
	acl := e.request.Header.Get(aclHeader)
	body, err := e.readSmallBody(true)
	switch {
	case err != nil:
	case (acl == "") == (len(body) == 0):
		err = newError(codeInvalidRequest, "expected either x-amz-acl or an AccessControlPolicy as the body")
	case acl == "":
		acl, err = parseAccessControlPolicy(body)
	}
	if err != nil {
		return err
	}
	version, err := h.statACLSubject(e)
	if err == nil {
		err = h.checkACL(e, acl, version)
	}
	if err != nil {
		return err
	}
	return e.writeEmpty(http.StatusOK)
}
