package auth

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestKeyringFollowsDirectory(t *testing.T) {
	authority := identity.NewAuthority(crypt.Key{1})
	keyring, token := NewKeyring(authority), authority.DeriveToken("READER")
	if _, err := keyring.VerifyBearer("Bearer " + token); !errors.Is(err, ErrNotReady) {
		t.Fatalf("error before the first directory is %v; expected ErrNotReady", err)
	}
	keyring.SetDirectory(&wire.Directory{Credentials: []*wire.Credential{{AccessKey: "READER", ReadOnly: true}}})
	credential, err := keyring.VerifyBearer("Bearer " + token)
	if err != nil || !credential.ReadOnly || credential.SecretKey != authority.DeriveSecretKey("READER") {
		t.Fatalf("VerifyBearer returned %+v, %v", credential, err)
	}
	if _, err := keyring.VerifyBearer("Basic " + token); !errors.Is(err, ErrNoToken) {
		t.Errorf("error for another scheme is %v; expected ErrNoToken", err)
	}
	foreignToken := identity.NewAuthority(crypt.Key{2}).DeriveToken("READER")
	for _, invalid := range []string{
		"", ".", "READER", "READER.", token + "x", "X" + token, token[:len(token)-1], foreignToken,
		authority.DeriveToken("OTHER"), "READER." + credential.SecretKey,
	} {
		if _, err := keyring.VerifyBearer("Bearer " + invalid); !errors.Is(err, ErrInvalidCredential) {
			t.Errorf("error for token %q is %v; expected ErrInvalidCredential", invalid, err)
		}
	}
	keyring.SetDirectory(&wire.Directory{})
	if _, err := keyring.VerifyBearer("Bearer " + token); !errors.Is(err, ErrInvalidCredential) {
		t.Errorf("error for a removed credential is %v; expected ErrInvalidCredential", err)
	}
}
