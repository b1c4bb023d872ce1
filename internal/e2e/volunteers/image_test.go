//go:build linux

package volunteers

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// The test has no container engine, so it runs the image's entry point as a plain process.
func TestImageUnpacksAndItsEntryPointJoins(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	release := newPublisher(t, nativePlatform).buildRelease("v1.0.0", "IMAGE_PLATFORMS="+nativePlatform)
	layout, bundle := t.TempDir(), filepath.Join(t.TempDir(), "bundle")
	runProgram(t, nil, "tar", "-C", layout, "-xf", filepath.Join(release, "holdfast-v1.0.0-oci.tar"))
	runProgram(t, nil, "umoci", "unpack", "--rootless", "--image", layout+":holdfast:v1.0.0", bundle)
	var config struct{ Process struct{ Args []string } }
	data, err := os.ReadFile(filepath.Join(bundle, "config.json"))
	c.Require(err)
	c.Require(json.Unmarshal(data, &config))
	arguments := config.Process.Args
	for index, argument := range arguments {
		if filepath.IsAbs(argument) {
			arguments[index] = filepath.Join(bundle, "rootfs", argument)
		}
	}
	_, err = os.Stat(filepath.Join(bundle, "rootfs", "usr", "share", "zoneinfo", "Europe", "Berlin"))
	c.Require(err)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = []string{"HOLDFAST_INVITATION=" + c.CreateInvitation()}
	c.StartCommand(command)
	c.WaitForPeersOnline(4)
}
