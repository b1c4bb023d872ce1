//go:build unix

package peers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestFilesOfOtherProgramsHarmNothingAndStay(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 4
	})
	file := c.Upload(clustertest.MakeContent(100_000))
	name := c.WaitForHolders(file, "online", 4)[0]
	directory := c.GetNode(name).DataDirectory
	packPaths, err := filepath.Glob(filepath.Join(directory, "packs", "*.pack"))
	c.Require(err)
	volume := strings.TrimSuffix(filepath.Base(packPaths[0]), ".pack")
	var foreignPaths []string
	for _, foreignName := range []string{
		"._" + volume + ".pack", "._" + volume + ".index", "._identity.json", ".DS_Store", "Thumbs.db", "desktop.ini", "@eaDir/SYNOINDEX_MEDIA_INFO",
		volume + " (1).pack", volume + ".sync-conflict-20270101.pack", volume + "-LAPTOP.pack", "draft.tmp", ".fuse_hidden0000000100000001",
	} {
		foreignPaths = append(foreignPaths, filepath.Join(directory, foreignName), filepath.Join(directory, "packs", foreignName))
	}
	c.Require(c.KillNode(name))
	for _, path := range foreignPaths {
		c.Require(os.MkdirAll(filepath.Dir(path), 0o700))
		c.Require(os.WriteFile(path, make([]byte, 4096), 0o600))
	}
	c.Require(c.StartNode(name))
	c.WaitForHolders(file, "online", 4)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "leave", "--data-directory", directory)

	invitationPath := filepath.Join(t.TempDir(), "invitation.txt")
	c.Require(os.WriteFile(invitationPath, []byte("\ufeff\r\n"), 0o600))
	arguments := []string{"peer", "--data-directory", directory, "--invitation-file", invitationPath, "--name", "Ada\u00a0👩\u200d💻"}
	if result := c.RunCommand(arguments...); !strings.Contains(result.Log, invitationPath+" is empty") {
		t.Errorf("a start with an empty invitation file printed %q", result.Log)
	}
	c.WaitForPeersOnline(3)
	c.Require(os.WriteFile(invitationPath, []byte(c.CreateInvitation()), 0o600))
	c.StartCommand(c.NewCommand(arguments...))
	c.WaitForPeersOnline(4)
	for _, path := range foreignPaths {
		_, err := os.Stat(path)
		c.Require(err)
	}
}
