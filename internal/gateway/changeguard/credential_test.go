package changeguard

import (
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The gateway has just resumed, and receives the revocation only after the coordinator has reported its version.
func TestCheckCredentialWaitsForReportedVersion(t *testing.T) {
	ctx := auth.NewActorContext(t.Context(), httptest.NewRequestWithContext(t.Context(), "DELETE", "/", nil), &auth.Credential{AccessKey: "curator"}, "")
	callCount := 0
	getDirectory := func() *wire.Directory {
		if callCount++; callCount < 5 {
			return &wire.Directory{Version: 1, Credentials: []*wire.Credential{{AccessKey: "curator"}}}
		}
		return &wire.Directory{Version: 2}
	}
	if err := CheckCredential(ctx, getDirectory, 1); err != nil {
		t.Fatal(err)
	}
	if err := CheckCredential(ctx, getDirectory, 2); !errors.Is(err, auth.ErrInvalidCredential) {
		t.Errorf("the check returned %v; expected auth.ErrInvalidCredential", err)
	}
}
