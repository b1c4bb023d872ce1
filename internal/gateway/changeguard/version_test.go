package changeguard

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

func checkRecentHeader(t *testing.T, header string, fields ...any) error {
	ctx := auth.NewActorContext(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil), &auth.Credential{}, "")
	auth.GetActor(ctx).ReplacedVersion = header
	return CheckRecentVersion(ctx, fields...)
}

func TestRecentVersionExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireRefusal := func(header string, state int) string {
			t.Helper()
			refusal, isRefused := errors.AsType[*VersionError](checkRecentHeader(t, header, state))
			if !isRefused {
				t.Fatalf("%q passed for state %d; expected a refusal", header, state)
			}
			return refusal.Version
		}
		header := "none, " + requireRefusal("none", 1)
		requireRefusal(header, 2)
		time.Sleep(versionLifetime) // The clock is virtual.
		if err := checkRecentHeader(t, header, 1); err != nil {
			t.Errorf("the version is refused at the end of its lifetime: %v", err)
		}
		time.Sleep(time.Millisecond)
		if err := checkRecentHeader(t, header+", "+requireRefusal(header, 1), 1); err != nil {
			t.Errorf("the renewed version is refused: %v", err)
		}
	})
}

func FuzzRecentVersion(f *testing.F) {
	for _, suffix := range []string{"", ".", ".x", ".1", ".-9223372036854775808", ".9223372036854775807", ",."} {
		f.Add(suffix)
	}
	f.Fuzz(func(t *testing.T, suffix string) {
		// A header that names only another state passes at no time.
		if header := computeVersion([]any{2}) + suffix; !IsVersionError(checkRecentHeader(t, header, 1)) {
			t.Errorf("%q passed", header)
		}
		if header := computeVersion([]any{1}) + suffix; len(suffix) < len(".1000000000000") && !IsVersionError(checkRecentHeader(t, header, 1)) {
			t.Errorf("%q passed without a current time", header)
		}
	})
}
