package gatewayd

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnknownAccessKeyIsAbsentOnlyIfCurrentDirectoryLacksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unknown, revoked := identity.NewAccessKey(), identity.NewAccessKey()
		var current *wire.Directory
		checker := &accessKeyChecker{
			getDirectory: func() *wire.Directory { return &wire.Directory{RevokedAccessKeys: []string{revoked}} },
			root: link.CallerFunc(func(ctx context.Context, _ link.Request) (link.Response, error) {
				if current == nil {
					<-ctx.Done()
					return link.Response{}, ctx.Err()
				}
				header, err := proto.Marshal(current)
				return link.Response{Header: header}, err
			}),
		}
		requireAbsence := func(state, accessKey string, expected bool) {
			t.Helper()
			if isAbsent := checker.confirmAbsence(t.Context(), accessKey); isAbsent != expected {
				t.Fatalf("%s: confirmAbsence returned %v; expected %v", state, isAbsent, expected)
			}
		}
		requireAbsence("unknown during an outage", unknown, false)
		requireAbsence("revoked during an outage", revoked, true)
		requireAbsence("malformed during an outage", "malformed", true)
		current = &wire.Directory{Version: 1}
		time.Sleep(directoryFailureLifetime)
		requireAbsence("unknown after the outage", unknown, true)
		current.Credentials = []*wire.Credential{{AccessKey: unknown}}
		requireAbsence("created after the last read", unknown, false)
	})
}
