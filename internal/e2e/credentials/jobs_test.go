//go:build unix

package credentials

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestAuditTokenRunsFsckWithoutClusterFile(t *testing.T) {
	c := startCluster(t, 1)
	file, token := c.Upload(clustertest.MakeContent(1000)), c.createCredential("--role", "audit").Token
	c.putObject("gifts/smith/photo", file.Content)
	holders := c.WaitForHolders(file, "online", 4)
	c.RequireCommand(cliutil.ExitDenied, "fsck")
	for _, command := range []string{"status", "du", "ls -r gifts", "ls gifts/smith", "versions gifts/smith", "versions gifts/smith/photo", "ls --deleted gifts/smith", "takedown --list", "fsck --names"} {
		c.RequireCommand(cliutil.ExitSuccess, append(strings.Fields(command), "--token", token)...)
	}
	c.RequireCommand(cliutil.ExitNotFound, "versions", "gifts/jones", "--token", token)
	c.RequireCommand(cliutil.ExitNotFound, "fsck", "--prefix", "gifts/jones", "--token", token)
	c.RequireCommand(cliutil.ExitUsage, "fsck", "--token", token, "--cluster-file", c.Manifest().ClusterFile)
	for _, body := range []string{`{"sample": 2}`, `{"limit": -1}`, `{"names": true, "prefix": "gifts"}`, `{"repair": true}`} {
		c.RequireStatus(http.StatusBadRequest, http.MethodPost, "/v1/fsck", []byte(body), "Authorization", "Bearer "+token)
	}
	reportPath := filepath.Join(t.TempDir(), "fixity.csv")
	c.RequireCommand(cliutil.ExitSuccess, "fsck", "--report", reportPath, "--token", token)
	if report, err := os.ReadFile(reportPath); err != nil || !strings.Contains(string(report), "\ngifts/smith/photo,"+file.Hash+",1000,") || !strings.HasSuffix(string(report), ",pass,4,0,0,\n") {
		t.Errorf("the report is %q with the error %v", report, err)
	}

	c.ApplyToNodes(c.KillNode, holders...)
	c.WaitForPeersOnline(0)
	var expected, actual json.RawMessage
	c.RequireOperatorCommand(cliutil.ExitUnreadable, &expected, "fsck", "--names")
	if c.Require(json.Unmarshal(c.RequireCommand(cliutil.ExitUnreadable, "fsck", "--names", "--json", "--token", token), &actual)); !bytes.Equal(actual, expected) {
		t.Errorf("the token's report is\n%s\nexpected the operator's\n%s", actual, expected)
	}
}

func TestBackupOfTokenIsEncryptedAndRestores(t *testing.T) {
	const name = "gifts/a-private-letter"
	c, path := startCluster(t, 1), filepath.Join(t.TempDir(), "catalog.backup")
	c.putObject(name, []byte("letter"))
	token := c.createCredential("--role", "backup").Token
	c.RequireCommand(cliutil.ExitDenied, "backup", path)
	var summary client.BackupSummary
	c.Require(json.Unmarshal(c.RequireCommand(cliutil.ExitSuccess, "backup", path, "--json", "--token", token), &summary))
	backup, err := os.ReadFile(path)
	if c.Require(err); bytes.Contains(backup, []byte("private-letter")) || summary.ShardCount != 2 || summary.RecordBytes == 0 || summary.RecordBytes > int64(len(backup)) {
		t.Fatalf("the backup of %d bytes has a plain name, or a wrong summary: %+v", len(backup), summary)
	}

	// A proxy can end a broken response as if it were whole.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(backup[:len(backup)-1]) }))
	defer proxy.Close()
	c.RequireCommand(cliutil.ExitCorrupt, "backup", path, "--gateway", proxy.URL)
	if kept, err := os.ReadFile(path); err != nil || !bytes.Equal(kept, backup) {
		t.Fatalf("a truncated backup has replaced the whole one: %v", err)
	}

	servers := append(c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway)...)
	c.ApplyToNodes(c.WipeNode, servers...)
	c.ApplyToNodes(c.StartNode, servers...)
	var restored credential
	c.RequireOperatorCommand(cliutil.ExitSuccess, &restored, "restore", "--accept-loss", path)
	c.WaitUntil(func() error {
		response, err := c.SendRequest(0, http.MethodGet, makeObjectPath(name), nil, "Authorization", "Bearer "+restored.Token)
		if err == nil && string(response.Body) != "letter" {
			err = errors.New(string(response.Body))
		}
		return err
	})
}

func TestInviteTokenAdmitsPeer(t *testing.T) {
	c := startCluster(t, 1)
	token := c.createCredential("--role", "invite").Token
	c.RequireCommand(cliutil.ExitDenied, "invite")
	c.RequireCommand(cliutil.ExitUsage, "invite", "--name", "peer-0", "--token", token)
	c.RequireStatus(http.StatusBadRequest, http.MethodPost, "/v1/invitations", []byte(`{"name": "peer-0"}`), "Authorization", "Bearer "+token)
	c.RequireStatus(http.StatusBadRequest, http.MethodPost, "/v1/invitations", []byte(`{"count": 1000000}`), "Authorization", "Bearer "+token)
	invitations := strings.Fields(string(c.RequireCommand(cliutil.ExitSuccess, "invite", "--count", "2", "--max-uses", "1", "--label", "fair", "--token", token)))
	if len(invitations) != 2 {
		t.Fatalf("the command printed %d invitations; expected 2", len(invitations))
	}
	c.StartCommand(c.NewCommand("peer", "--data-directory", t.TempDir(), "--invitation", invitations[0]))
	c.WaitForPeersOnline(5)
	list := string(c.RequireCommand(cliutil.ExitSuccess, "invitations", "list", "--token", token))
	if strings.Count(list, "fair") != 2 || strings.Count(list, "used_up") != 1 || !strings.Contains(list, " test ") {
		t.Errorf("the list is\n%s", list)
	}
}
