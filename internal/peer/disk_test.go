package peer

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPeerReopensDirectoryThatReturnsAsOtherFiles(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not rename a directory that has open files")
	}
	directory, c := filepath.Join(t.TempDir(), "data"), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	isServing := func() bool {
		health, err := wire.Ping.Call(t.Context(), c.gateways[c.addresses[0]], &wire.PingRequest{})
		return err == nil && health.Serving
	}
	testutil.WaitUntil(t, "the peer serves", isServing)
	testutil.RequireNoError(t, os.Rename(directory, directory+".old"))
	testutil.WaitUntil(t, "the peer stops serving", func() bool { return !isServing() })
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
	testutil.WaitUntil(t, "the peer serves again", isServing)
	if status, err := Control(t.Context(), directory, Change{}); err != nil || !status.Running || c.enrollCount.Load() != 1 {
		t.Errorf("status is %+v, %v after %d enrolments; expected a running peer and 1 enrolment", status, err, c.enrollCount.Load())
	}
}

func TestQuotaAboveDiskSizeIsRefusedOrCapped(t *testing.T) {
	const quotaBytes = int64(wire.MaxDeclaredBytes)
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	testutil.RequireNoError(t, (&Settings{QuotaBytes: quotaBytes}).save(directory))
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	if declaredBytes := c.gateways[c.addresses[0]].hello.Load().Spec.QuotaBytes; declaredBytes <= 0 || declaredBytes >= quotaBytes {
		t.Errorf("the declared quota is %d; expected the disk's size", declaredBytes)
	}
	if _, err := Control(t.Context(), directory, Change{QuotaBytes: new(quotaBytes - 1)}); err == nil || !strings.Contains(err.Error(), "disk") {
		t.Errorf("setting the quota returned %v; expected an error that names the disk's size", err)
	}
	_, err := Control(t.Context(), directory, Change{UplinkBytesPerSecond: new(int64(1e6))})
	testutil.RequireNoError(t, err)
}

// On Windows an open handle, such as a virus scanner's, prevents the replacement of a file.
func TestSettingsChangeWhileTheirFileIsOpen(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, (&Settings{QuotaBytes: 1e9}).save(directory))
	file, err := os.Open(filepath.Join(directory, settingsFileName))
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequireNoError(t, (&Settings{QuotaBytes: 1e6}).save(directory))
	if settings, err := loadSettings(directory); err != nil || settings.QuotaBytes != 1e6 {
		t.Errorf("the settings are %+v, %v; expected a quota of 1000000", settings, err)
	}
}
