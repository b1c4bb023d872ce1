package changeguard

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

// versionLifetime and the lifetime of a command bound the time for which a move outlasts its client.
const versionLifetime = 9 * time.Second

// VersionError refuses a change whose client has not named the version that it would replace. That version is unchanged.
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
	if version := computeVersion(fields); !httpguts.HeaderValuesContainsToken([]string{auth.GetActor(ctx).ReplacedVersion}, version) {
		return &VersionError{version}
	}
	return nil
}

// CheckRecentVersion is CheckVersion for a change that must not apply late even to an unchanged state. Its version has
// the suffix ".TIME", in Unix milliseconds, and is valid within versionLifetime of that.
func CheckRecentVersion(ctx context.Context, fields ...any) error {
	if !NeedsVersion(ctx) {
		return nil
	}
	prefix, now := computeVersion(fields)+".", time.Now()
	for version := range strings.SplitSeq(auth.GetActor(ctx).ReplacedVersion, ",") {
		if suffix, hasPrefix := strings.CutPrefix(strings.TrimSpace(version), prefix); hasPrefix {
			if issuedMs, err := strconv.ParseInt(suffix, 10, 64); err == nil && now.Sub(time.UnixMilli(issuedMs)).Abs() <= versionLifetime {
				return nil
			}
		}
	}
	return &VersionError{fmt.Sprint(prefix, now.UnixMilli())}
}

func computeVersion(fields []any) string {
	digest := sha256.Sum256(fmt.Appendln(nil, fields...))
	return fmt.Sprintf("%x", digest[:16])
}
