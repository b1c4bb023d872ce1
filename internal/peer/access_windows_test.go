package peer

import (
	"path/filepath"
	"regexp"
	"testing"

	"golang.org/x/sys/windows"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestOtherUsersCannotReadControlFile(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	shared, err := windows.SecurityDescriptorFromString("D:(A;OICI;FA;;;WD)")
	testutil.RequireNoError(t, err)
	accessList, _, err := shared.DACL()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, windows.SetNamedSecurityInfo(directory, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, accessList, nil))
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	testutil.WaitUntil(t, "the control channel answers", func() bool {
		_, err := callControl(t.Context(), directory, Change{})
		return err == nil
	})
	descriptor, err := windows.GetNamedSecurityInfo(filepath.Join(directory, controlFileName), windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	testutil.RequireNoError(t, err)
	// The abbreviations are those of everyone, authenticated users and local users.
	if regexp.MustCompile(`;(WD|AU|BU)\)`).MatchString(descriptor.String()) {
		t.Errorf("the control file's access list is %s; expected no entry for other users", descriptor)
	}
}
