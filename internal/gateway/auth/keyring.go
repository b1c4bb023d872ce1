// Package auth checks clients' credentials against the cluster's directory. The HTTP and S3 endpoints share it.
package auth

import (
	"crypto/subtle"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	// ErrNotReady means that the credential cannot be checked, because no directory is confirmed yet, or a newer one may have it.
	ErrNotReady = errors.New("this gateway has not confirmed the cluster's credentials")
	// ErrNoToken means that a request has no bearer token.
	ErrNoToken = errors.New("the request needs the header 'Authorization: Bearer TOKEN'")
	// ErrInvalidCredential means that the credential is unknown, removed, expired or has the wrong secret.
	ErrInvalidCredential = errors.New("the credential is invalid or revoked")
)

// Keyring holds the credentials of the latest directory. It is safe for concurrent use, and the check of a known
// access key takes no lock and derives no key.
type Keyring struct {
	authority   *identity.Authority
	credentials atomic.Pointer[map[string]*Credential]
	// ConfirmAbsence, if set before the first check, reports whether the cluster lacks an access key that the directory
	// lacks. It may block.
	ConfirmAbsence func(accessKey string) bool
}

// NewKeyring returns a Keyring that fails with ErrNotReady until SetDirectory is called.
func NewKeyring(authority *identity.Authority) *Keyring { return &Keyring{authority: authority} }

// SetDirectory replaces all credentials with those of directory. After nil, every check fails with ErrNotReady.
func (k *Keyring) SetDirectory(directory *wire.Directory) {
	if directory == nil {
		k.credentials.Store(nil)
		return
	}
	credentials := make(map[string]*Credential, len(directory.Credentials))
	for _, entry := range directory.Credentials {
		credentials[entry.AccessKey] = DeriveCredential(k.authority, entry)
	}
	k.credentials.Store(&credentials)
}

// FindCredential returns the credential with an access key. It authenticates nothing: the caller must verify a
// signature made with the result's SecretKey.
func (k *Keyring) FindCredential(accessKey string) (*Credential, error) {
	credentials := k.credentials.Load()
	if credentials == nil {
		return nil, ErrNotReady
	}
	if credential := (*credentials)[accessKey]; credential != nil {
		return selectUnexpired(credential)
	}
	if k.ConfirmAbsence == nil || k.ConfirmAbsence(accessKey) {
		return nil, ErrInvalidCredential
	}
	// A newer directory may have arrived during ConfirmAbsence.
	if credentials = k.credentials.Load(); credentials != nil && (*credentials)[accessKey] != nil {
		return selectUnexpired((*credentials)[accessKey])
	}
	return nil, ErrNotReady
}

func selectUnexpired(credential *Credential) (*Credential, error) {
	if err := credential.CheckExpiry(); err != nil {
		return nil, err
	}
	return credential, nil
}

// AuthenticateBearer returns the credential of the bearer token in the value of an Authorization header. The caller
// must call Authorize. The time taken does not depend on the token's secret part; the access key is not a secret.
func (k *Keyring) AuthenticateBearer(authorization string) (*Credential, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, ErrNoToken
	}
	token = strings.TrimLeft(token, " ")
	credential, err := k.FindCredential(token[:max(strings.LastIndexByte(token, '.'), 0)])
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare([]byte(token), credential.token) != 1 {
		return nil, ErrInvalidCredential
	}
	return credential, nil
}
