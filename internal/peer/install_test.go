package peer

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

func TestInstallationLeavesPeerThatGatewaysAdmit(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	install := func(name string) (invitationID uint64, err error) {
		invitation, invitationID := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.addresses})
		return invitationID, Run(t.Context(), Config{
			DataDirectory: directory, Invitation: invitation, EnrollOnly: true, SharedProcess: true, Logger: slog.New(slog.DiscardHandler),
			UpdateSettings: func(settings *Settings) { settings.Name = name },
		})
	}
	expectInvitation := func(expectedID uint64) {
		t.Helper()
		if stored, err := readEnrollment(directory); err != nil || stored.principal.InvitationID != expectedID {
			t.Fatalf("the identity is %+v with error %v; expected invitation %016x", stored, err, expectedID)
		}
	}
	firstID, err := install("a")
	testutil.RequireNoError(t, err)
	_, err = install("a")
	testutil.RequireNoError(t, err)
	expectInvitation(firstID)

	c.revokedInvitationID.Store(firstID)
	replacementID, err := install("a")
	testutil.RequireNoError(t, err)
	expectInvitation(replacementID)

	if _, err := install(strings.Repeat("a", 65)); !strings.Contains(fmt.Sprint(err), "the limit is 64") {
		t.Errorf("an installation with a name of 65 bytes returned %v; expected the limit", err)
	}
}
