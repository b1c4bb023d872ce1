package changeguard

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/net/http/httpguts"

	"github.com/selwyn-commons/holdfast/internal/auth"
)

// VersionError refuses a change whose client has not named the version that it would replace. Nothing has changed.
type VersionError struct {
	// Version is the value with which a client that still waits repeats its request.
	Version string
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("the request would replace version %s, which it does not name", e.Version)
}

// IsVersionError reports whether err wraps a *VersionError.
func IsVersionError(err error) bool {
	_, isVersionError := errors.AsType[*VersionError](err)
	return isVersionError
}

// NeedsVersion reports whether the request's client has asked for CheckVersion.
func NeedsVersion(ctx context.Context) bool {
	actor := auth.GetActor(ctx)
	return actor != nil && actor.ReplacedVersion != ""
}

// CheckVersion returns a *VersionError unless the client has seen the state that a change would replace, which fields
// identify. A request that a proxy has held back cannot name the result of a later write.
func CheckVersion(ctx context.Context, fields ...any) error {
	if !NeedsVersion(ctx) {
		return nil
	}
	digest := sha256.Sum256(fmt.Appendln(nil, fields...))
	if version := fmt.Sprintf("%x", digest[:16]); !httpguts.HeaderValuesContainsToken([]string{auth.GetActor(ctx).ReplacedVersion}, version) {
		return &VersionError{version}
	}
	return nil
}
