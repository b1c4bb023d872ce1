package auth

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ErrForbidden means that a valid credential lacks a permission. It never depends on data outside the credential's limits.
var ErrForbidden = errors.New("access denied")

// Action is a set of things that a request does.
type Action uint16

// The actions.
const (
	// ActionDiscover learns that a bucket exists, or this gateway's limits.
	ActionDiscover Action = 1 << iota
	// ActionList reads names with their sizes and hashes.
	ActionList
	// ActionRead reads content and metadata.
	ActionRead
	// ActionWrite adds files, names and buckets.
	ActionWrite
	// ActionDelete deletes or replaces them.
	ActionDelete
	// ActionPurge ends retained versions early. For the whole cluster, it also takes content down.
	ActionPurge
	ActionMonitor
	ActionReadTakedowns
	ActionCheck
	ActionBackUp
	ActionInvite
)

// actionVerbs is indexed by bit.
var actionVerbs = []string{
	"use buckets", "list names", "read content", "write", "delete or change anything", "purge, which needs --allow-purge", "read the cluster's status",
	"read takedowns, which needs --allow-purge or --role audit", "run fsck, which needs --role audit", "back up, which needs --role backup",
	"invite, which needs --role invite",
}

const readActions = ActionDiscover | ActionList | ActionRead | ActionMonitor

var accessLevels = map[wire.CredentialLimits_Access]struct {
	label   string
	actions Action
}{
	wire.CredentialLimits_ACCESS_READ_ONLY:   {"read-only", readActions},
	wire.CredentialLimits_ACCESS_APPEND_ONLY: {"append-only", readActions | ActionWrite},
	wire.CredentialLimits_ACCESS_READ_WRITE:  {"read-write", readActions | ActionWrite | ActionDelete},
	wire.CredentialLimits_ACCESS_WRITE_ONLY:  {"write-only", ActionDiscover | ActionWrite},
	wire.CredentialLimits_ACCESS_AUDIT:       {"audit", ActionDiscover | ActionList | ActionMonitor | ActionReadTakedowns | ActionCheck},
	wire.CredentialLimits_ACCESS_BACKUP:      {"backup", ActionBackUp},
	wire.CredentialLimits_ACCESS_INVITE:      {"invite", ActionInvite},
}

// FormatAccess returns a label such as "read-only".
func FormatAccess(access wire.CredentialLimits_Access) string { return accessLevels[access].label }

// Resource is what an action applies to. The zero value is the whole cluster, which includes files by hash.
type Resource struct {
	kind         resourceKind
	bucket, text string
}

type resourceKind uint8

const (
	kindCluster resourceKind = iota
	kindKey
	kindPrefix
	kindSomeKey
	kindSomeBucket
)

// Cluster returns the resource that only a credential without limits on names has.
func Cluster() Resource { return Resource{} }

// Key returns one name.
func Key(bucket, key string) Resource { return Resource{kindKey, bucket, key} }

// Prefix returns every key that starts with prefix. With an empty prefix, it is the bucket itself.
func Prefix(bucket, prefix string) Resource { return Resource{kindPrefix, bucket, prefix} }

// SomeKey returns a resource that a credential has if it has any key of bucket.
func SomeKey(bucket string) Resource { return Resource{kind: kindSomeKey, bucket: bucket} }

// SomeBucket returns a resource that every credential has. Its request must filter what it returns.
func SomeBucket() Resource { return Resource{kind: kindSomeBucket} }

// scope is a bucket, or with a prefix the keys under that.
type scope struct{ bucket, prefix string }

func (s scope) hasResource(resource Resource) bool {
	switch {
	case resource.kind == kindSomeBucket:
		return true
	case resource.kind == kindCluster || resource.bucket != s.bucket:
		return false
	}
	return resource.kind == kindSomeKey || strings.HasPrefix(resource.text, s.prefix)
}

// IsDirectoryLookup reports whether action is refused only because resource is the key of one of the credential's prefixes
// without its final slash. Clients look that key up before they list the directory, so the caller answers that it has no object.
func (c *Credential) IsDirectoryLookup(action Action, resource Resource) bool {
	return resource.kind == kindKey && !c.Allows(action, resource) && c.Allows(action, Prefix(resource.bucket, resource.text+"/"))
}

// Allows reports whether the credential may do all of action to resource. It is the only place that decides that.
func (c *Credential) Allows(action Action, resource Resource) bool {
	if action&^c.actions != 0 {
		return false
	}
	for _, allowed := range c.scopes {
		if allowed.hasResource(resource) {
			return true
		}
	}
	return len(c.scopes) == 0
}

// Authorize returns ErrForbidden, with the limit that applies, unless Allows is true.
func (c *Credential) Authorize(action Action, resource Resource) error {
	if c.Allows(action, resource) {
		return nil
	}
	if missing := action &^ c.actions; missing != 0 {
		return fmt.Errorf("%w: the %s credential %s cannot %s", ErrForbidden, FormatAccess(c.access), c.AccessKey, actionVerbs[bits.TrailingZeros16(uint16(missing))])
	}
	refusal := fmt.Errorf("%w: credential %s is limited to names under %q", ErrForbidden, c.AccessKey, c.ListScopes())
	if resource.kind == kindCluster {
		return fmt.Errorf("%w, but the request needs one of the whole cluster", refusal)
	}
	return refusal
}

// ListScopes returns BUCKET/PREFIX for each part of the archive that the credential is limited to, or nothing if it has all.
func (c *Credential) ListScopes() []string {
	scopes := make([]string, len(c.scopes))
	for index, entry := range c.scopes {
		scopes[index] = entry.bucket + "/" + entry.prefix
	}
	return scopes
}

// AuthorizeActor is Authorize for the actor of ctx. It allows everything to a context without one.
func AuthorizeActor(ctx context.Context, action Action, resource Resource) error {
	if actor := GetActor(ctx); actor != nil {
		return actor.Authorize(action, resource)
	}
	return nil
}
