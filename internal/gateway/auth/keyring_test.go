package auth

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestKeyringFollowsDirectory(t *testing.T) {
	authority := identity.NewAuthority(crypt.Key{1})
	keyring, token := NewKeyring(authority), authority.DeriveToken("READER")
	if _, err := keyring.AuthenticateBearer("Bearer " + token); !errors.Is(err, ErrNotReady) {
		t.Fatalf("error before the first directory is %v; expected ErrNotReady", err)
	}
	keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{{AccessKey: "READER", ReadOnly: true}}})
	credential, err := keyring.AuthenticateBearer("Bearer " + token)
	if err != nil || !errors.Is(credential.Authorize(ActionWrite, Cluster()), ErrForbidden) || credential.SecretKey != authority.DeriveSecretKey("READER") {
		t.Fatalf("AuthenticateBearer returned %+v, %v", credential, err)
	}
	if _, err := keyring.AuthenticateBearer("Basic " + token); !errors.Is(err, ErrNoToken) {
		t.Errorf("error for another scheme is %v; expected ErrNoToken", err)
	}
	foreignToken := identity.NewAuthority(crypt.Key{2}).DeriveToken("READER")
	for _, invalid := range []string{
		"", ".", "READER", "READER.", token + "x", "X" + token, token[:len(token)-1], foreignToken,
		authority.DeriveToken("OTHER"), "READER." + credential.SecretKey,
	} {
		if _, err := keyring.AuthenticateBearer("Bearer " + invalid); !errors.Is(err, ErrInvalidCredential) {
			t.Errorf("error for token %q is %v; expected ErrInvalidCredential", invalid, err)
		}
	}
	keyring.SetDirectory(&wire.Directory{})
	if _, err := keyring.AuthenticateBearer("Bearer " + token); !errors.Is(err, ErrInvalidCredential) {
		t.Errorf("error for a removed credential is %v; expected ErrInvalidCredential", err)
	}
}

func TestGatewayThatIgnoresLimitsRefusesLimitedCredential(t *testing.T) {
	authority := identity.NewAuthority(crypt.Key{1})
	keyring := NewKeyring(authority)
	for _, entry := range []*wire.Credential{
		NewEntry("scanner", &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_APPEND_ONLY}),
		NewEntry("viewer", &wire.CredentialLimits{Buckets: []string{"gallery"}}),
		NewEntry("curator", &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_READ_WRITE, Buckets: []string{"gallery"}}),
	} {
		issued := DeriveCredential(authority, entry)
		keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{entry}})
		if _, err := keyring.AuthenticateBearer("Bearer " + issued.GetToken()); err != nil {
			t.Errorf("the token of %s is refused: %v", entry.Name, err)
		}
		keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{{AccessKey: entry.AccessKey, ReadOnly: entry.ReadOnly}}})
		if _, err := keyring.AuthenticateBearer("Bearer " + issued.GetToken()); !errors.Is(err, ErrInvalidCredential) {
			t.Errorf("error for %s without its limits is %v; expected ErrInvalidCredential", entry.Name, err)
		}
		if issued.SecretKey == authority.DeriveSecretKey(entry.AccessKey) {
			t.Errorf("the secret key of %s does not depend on its limits", entry.Name)
		}
	}
}
