package auth

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Credential is a directory credential with its derived secrets. It is immutable.
type Credential struct {
	AccessKey string
	Name      string
	// SecretKey signs S3 requests.
	SecretKey string
	// ExpiresAt is zero for a credential that does not expire.
	ExpiresAt time.Time

	token   []byte
	access  wire.CredentialLimits_Access
	actions Action
	// scopes is empty for a credential of the whole cluster.
	scopes []scope
}

// NewEntry returns the directory entry of a new credential, which may not purge.
func NewEntry(name string, limits *wire.CredentialLimits) *wire.Credential {
	entry := &wire.Credential{
		AccessKey: identity.NewAccessKey(), Name: name, CreatedMs: time.Now().UnixMilli(), AllowsPurge: new(false),
		ReadOnly: !proto.Equal(limits, &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_READ_WRITE}),
	}
	if entry.ReadOnly && proto.Size(limits) > 0 {
		entry.Limits = &wire.CredentialLimits{
			Access: limits.Access, ExpiresMs: limits.ExpiresMs,
			Buckets: slices.Compact(slices.Sorted(slices.Values(limits.Buckets))), Prefixes: slices.Compact(slices.Sorted(slices.Values(limits.Prefixes))),
		}
	}
	return entry
}

// GetAccess returns the actions that a directory entry allows.
func GetAccess(entry *wire.Credential) wire.CredentialLimits_Access {
	if entry.Limits == nil && !entry.ReadOnly {
		return wire.CredentialLimits_ACCESS_READ_WRITE
	}
	return entry.Limits.GetAccess()
}

// AllowsPurge reports whether a directory entry may end retained versions early. An entry that does not say is a local
// cluster's first credential, or one of an earlier release.
func AllowsPurge(entry *wire.Credential) bool {
	if entry.AllowsPurge == nil {
		return entry.Limits == nil && !entry.ReadOnly
	}
	return *entry.AllowsPurge
}

// DeriveCredential computes an entry's secrets, which depend on its limits.
func DeriveCredential(authority *identity.Authority, entry *wire.Credential) *Credential {
	subject, limits := entry.AccessKey, entry.Limits
	if limits != nil {
		subject = fmt.Sprintf("%s/%d/%s", entry.AccessKey, int32(limits.Access), strings.Join(limits.Buckets, "/"))
	}
	// The secrets of an entry without these fields must stay those that earlier releases have issued.
	if len(limits.GetPrefixes()) > 0 || limits.GetExpiresMs() != 0 {
		subject += fmt.Sprintf("\x00%d\x00%s", limits.ExpiresMs, strings.Join(limits.Prefixes, "\x00"))
	}
	credential := &Credential{
		AccessKey: entry.AccessKey, Name: entry.Name, SecretKey: authority.DeriveSecretKey(subject),
		token:  []byte(entry.AccessKey + strings.TrimPrefix(authority.DeriveToken(subject), subject)),
		access: GetAccess(entry), actions: accessLevels[GetAccess(entry)].actions,
	}
	if AllowsPurge(entry) && credential.actions&ActionDelete != 0 {
		credential.actions |= ActionPurge | ActionReadTakedowns
	}
	for _, name := range slices.Concat(limits.GetBuckets(), limits.GetPrefixes()) {
		bucket, prefix, _ := strings.Cut(name, "/")
		credential.scopes = append(credential.scopes, scope{bucket, prefix})
	}
	if limits.GetExpiresMs() != 0 {
		credential.ExpiresAt = time.UnixMilli(limits.ExpiresMs).UTC()
	}
	return credential
}

// GetToken returns the bearer token.
func (c *Credential) GetToken() string { return string(c.token) }

// CheckExpiry returns ErrInvalidCredential once this machine's clock has reached ExpiresAt.
func (c *Credential) CheckExpiry() error {
	if c.ExpiresAt.IsZero() || time.Now().Before(c.ExpiresAt) {
		return nil
	}
	return fmt.Errorf("%w: it expired at %s", ErrInvalidCredential, c.ExpiresAt.Format(time.RFC3339))
}
