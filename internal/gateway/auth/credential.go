package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ErrForbidden means that a valid credential lacks a permission. It never depends on data outside the credential's buckets.
var ErrForbidden = errors.New("access denied")

// Credential is a directory credential with its derived secrets. It is immutable.
type Credential struct {
	AccessKey string
	Name      string
	// SecretKey signs S3 requests.
	SecretKey string

	token       []byte
	access      wire.CredentialLimits_Access
	allowsPurge bool
	// buckets is empty for a credential of the whole cluster.
	buckets []string
	// bucketError is the refusal of everything outside buckets.
	bucketError error
}

// NewEntry returns the directory entry of a new credential, which may not purge. buckets is empty for the whole cluster.
func NewEntry(name string, access wire.CredentialLimits_Access, buckets []string) *wire.Credential {
	entry := &wire.Credential{AccessKey: identity.NewAccessKey(), Name: name, ReadOnly: access == wire.CredentialLimits_ACCESS_READ_ONLY, AllowsPurge: new(false)}
	if len(buckets) > 0 || access == wire.CredentialLimits_ACCESS_APPEND_ONLY {
		entry.ReadOnly, entry.Limits = true, &wire.CredentialLimits{Access: access, Buckets: slices.Compact(slices.Sorted(slices.Values(buckets)))}
	}
	return entry
}

// GetAccess returns the changes that a directory entry allows.
func GetAccess(entry *wire.Credential) wire.CredentialLimits_Access {
	if entry.Limits == nil && !entry.ReadOnly {
		return wire.CredentialLimits_ACCESS_READ_WRITE
	}
	return entry.Limits.GetAccess()
}

// AllowsPurge reports whether a directory entry may end retained versions early. An entry that does not say is a
// cluster's first credential, or one of an earlier release.
func AllowsPurge(entry *wire.Credential) bool {
	if entry.AllowsPurge == nil {
		return entry.Limits == nil && !entry.ReadOnly
	}
	return *entry.AllowsPurge
}

// DeriveCredential computes an entry's secrets, which depend on its limits.
func DeriveCredential(authority *identity.Authority, entry *wire.Credential) *Credential {
	subject := entry.AccessKey
	if limits := entry.Limits; limits != nil {
		subject = fmt.Sprintf("%s/%d/%s", entry.AccessKey, int32(limits.Access), strings.Join(limits.Buckets, "/"))
	}
	credential := &Credential{
		AccessKey: entry.AccessKey, Name: entry.Name, SecretKey: authority.DeriveSecretKey(subject),
		token:  []byte(entry.AccessKey + strings.TrimPrefix(authority.DeriveToken(subject), subject)),
		access: GetAccess(entry), allowsPurge: AllowsPurge(entry), buckets: entry.Limits.GetBuckets(),
	}
	if credential.IsBucketLimited() {
		credential.bucketError = fmt.Errorf("%w: credential %s is limited to names in the buckets %q", ErrForbidden, entry.AccessKey, credential.buckets)
	}
	return credential
}

// GetToken returns the bearer token.
func (c *Credential) GetToken() string { return string(c.token) }

// IsBucketLimited reports whether the credential is valid only for some buckets.
func (c *Credential) IsBucketLimited() bool { return len(c.buckets) > 0 }

// HasBucket reports whether the credential is valid for bucket, which need not exist.
func (c *Credential) HasBucket(bucket string) bool {
	return !c.IsBucketLimited() || slices.Contains(c.buckets, bucket)
}

// CheckBucket returns ErrForbidden unless the credential is valid for bucket.
func (c *Credential) CheckBucket(bucket string) error {
	if c.HasBucket(bucket) {
		return nil
	}
	return c.CheckCluster()
}

// CheckCluster returns ErrForbidden unless the credential may use what belongs to no bucket, such as a hash or the status.
func (c *Credential) CheckCluster() error { return c.bucketError }

// CheckWrite returns ErrForbidden unless the credential may add data.
func (c *Credential) CheckWrite() error {
	if c.access != wire.CredentialLimits_ACCESS_APPEND_ONLY && c.access != wire.CredentialLimits_ACCESS_READ_WRITE {
		return fmt.Errorf("%w: credential %s is read-only", ErrForbidden, c.AccessKey)
	}
	return nil
}

// CheckDelete returns ErrForbidden unless the credential may delete and overwrite data.
func (c *Credential) CheckDelete() error {
	if c.access == wire.CredentialLimits_ACCESS_APPEND_ONLY {
		return fmt.Errorf("%w: credential %s is append-only, so it cannot delete or change anything", ErrForbidden, c.AccessKey)
	}
	return c.CheckWrite()
}

// CheckPurge returns ErrForbidden unless the credential may end retained versions early.
func (c *Credential) CheckPurge() error {
	if err := c.CheckDelete(); err != nil || c.allowsPurge {
		return err
	}
	return fmt.Errorf("%w: credential %s was created without --allow-purge, so it cannot end retained versions", ErrForbidden, c.AccessKey)
}
