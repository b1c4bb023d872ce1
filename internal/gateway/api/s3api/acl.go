package s3api

// No ACL is stored. A read describes the access that the bucket's settings give, and a change is accepted only if it asks
// for that access.

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

const (
	aclHeader     = "X-Amz-Acl"
	aclPrivate    = "private"
	aclPublicRead = "public-read"
	// omitACLAdvice follows the refusal of aclPrivate.
	omitACLAdvice = "accept that and omit the ACL (PeerTube: object_storage.upload_acl.private: null; Mastodon: an empty S3_PERMISSION; " +
		"Omeka S: no expiration; rclone: --s3-acl bucket-owner-full-control)"

	allUsersURI     = "http://acs.amazonaws.com/groups/global/AllUsers"
	schemaNamespace = "http://www.w3.org/2001/XMLSchema-instance"
)

// aclOperations create what a canned ACL applies to.
var aclOperations = []string{"PutObject", "PostObject", "CopyObject", "CreateMultipartUpload", "CreateBucket"}

// isPublic reports whether anyone can read version, which is nil for the current object of the request's key, or for those of its bucket.
func (h *Handler) isPublic(e *exchange, version *names.Object) (bool, error) {
	if version.GetRetention() != nil {
		return false, nil
	}
	if h.PublicRead {
		isPrivate, err := h.Names.HasPrivatePrefix(e.ctx, e.name)
		return !isPrivate, err
	}
	publicBucket, err := h.Names.FindPublicBucket(e.ctx, e.name)
	return publicBucket != nil, err
}

// checkACL accepts a canned ACL only if it is true. version is that of isPublic.
func (h *Handler) checkACL(e *exchange, acl string, version *names.Object) error {
	if acl = strings.ToLower(acl); acl != aclPrivate && acl != aclPublicRead {
		return nil
	}
	isPublic, err := h.isPublic(e, version)
	var cause string
	switch bucket, key := e.name.Bucket, e.name.Key; {
	case err != nil:
		return err
	case acl == aclPublicRead && key == "":
		cause = "no anonymous client can list a bucket; omit the ACL, and publish the objects with holdfast bucket set " + bucket + " --public-read"
	case isPublic == (acl == aclPublicRead):
		return nil
	case version.GetRetention() != nil:
		cause = "no anonymous client can read a retained version"
	case isPublic && h.PublicRead:
		cause = "the gateway runs with --public-read, so anyone can read every object outside a private prefix; remove that flag, or " + omitACLAdvice
	case isPublic:
		cause = fmt.Sprintf("anyone can read %v; keep it private with holdfast bucket set %s --private-prefix DIRECTORY or --public-read=false, or %s",
			e.name, bucket, omitACLAdvice)
	default:
		cause = fmt.Sprintf("no anonymous client can read %v; publish it with holdfast bucket set %s --public-read, outside any --private-prefix, "+
			"or omit the ACL or send private (Mastodon: S3_PERMISSION; PeerTube: object_storage.upload_acl.public; Omeka S: an expiration)", e.name, bucket)
	}
	return newError(codeNotImplemented, "the ACL is %s, but %s", acl, cause)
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
