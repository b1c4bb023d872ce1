//go:build unix

package credentials

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestPrefixHidesObjectWithItsDirectorysName(t *testing.T) {
	c := startCluster(t, 1)
	c.putObject("gifts/smith", []byte("notes on the donor"))
	c.putObject("gifts/smith", []byte("later notes on the donor"))
	sender := c.createCredential("--prefix", "gifts/smith")
	for path, isS3 := range map[string]bool{
		"/v1/buckets/gifts/objects/smith": false, "/v1/buckets/gifts/metadata/smith": false, "/v1/buckets/gifts/links/smith": false,
		"/gifts/smith": true, "/gifts/smith?tagging": true,
	} {
		if response := c.sendAs(sender, isS3, http.MethodGet, path, nil); response.StatusCode != http.StatusNotFound {
			t.Errorf("GET %s has status %d; expected 404: %s", path, response.StatusCode, response.Body)
		}
	}
	if body := c.sendAs(sender, false, http.MethodGet, "/v1/buckets/gifts/versions?key=smith", nil).Body; !bytes.Contains(body, []byte(`"versions":[]`)) {
		t.Errorf("the key's versions are %s; expected none", body)
	}
}

func TestRevocationEndsJobWhoseBodyArrivesLater(t *testing.T) {
	c := startCluster(t, 1)
	for role, path := range map[string]string{"invite": "/v1/invitations", "audit": "/v1/fsck"} {
		sender := c.createCredential("--role", role)
		c.WaitUntil(func() error {
			if status := c.sendAs(sender, false, http.MethodGet, "/v1/limits", nil).StatusCode; status == http.StatusUnauthorized {
				return fmt.Errorf("the gateway does not know the credential yet")
			}
			return nil
		})
		// The gateway asks for the body only after it has admitted the request.
		body, bodyWriter := io.Pipe()
		isAdmitted, statuses := make(chan struct{}), make(chan int, 1)
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(isAdmitted) }})
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Manifest().Gateways[0]+path, body)
		c.Require(err)
		request.ContentLength, request.Header = 2, http.Header{"Authorization": {"Bearer " + sender.Token}, "Expect": {"100-continue"}}
		go func() {
			defer close(statuses)
			if response, err := (&http.Client{Timeout: clustertest.WaitTimeout}).Do(request); err == nil {
				statuses <- response.StatusCode
				response.Body.Close()
			}
		}()
		select {
		case <-isAdmitted:
		case status := <-statuses:
			t.Fatalf("POST %s ended with status %d before its body", path, status)
		}
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", sender.AccessKey)
		_, err = io.WriteString(bodyWriter, "{}")
		c.Require(err)
		c.Require(bodyWriter.Close())
		if status := <-statuses; status != http.StatusUnauthorized {
			t.Errorf("POST %s has status %d after the revocation; expected 401", path, status)
		}
	}
}

func TestPrivatePrefixStaysPrivate(t *testing.T) {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.GatewayCount, options.PublicRead = localcluster.GeneratePeers(4), 4, 1, true
	})}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/gifts", nil)
	c.RequireCommand(cliutil.ExitUsage, "bucket", "set", "gifts", "--private-prefix", "drafts,smith")
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "gifts", "--private-prefix", "drafts", "--private-prefix", "smith", "--private-prefix", "caf\u00e9")
	c.putObject("gifts/drafts/photo", []byte("private"))
	c.RequireCommand(cliutil.ExitSuccess, "rm", "gifts/drafts/photo")
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "delete", "gifts")
	// A gateway's settings from this time can outlast the undelete.
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, makeObjectPath("gifts/drafts/photo"), nil, "Authorization", "")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "gifts/drafts/photo")
	c.putObject("gifts/photo", []byte("public"))
	for _, isPublic := range []bool{false, true} {
		c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "gifts", fmt.Sprint("--public-read=", isPublic))
		c.RequireStatus(http.StatusOK, http.MethodGet, makeObjectPath("gifts/photo"), nil, "Authorization", "")
		c.RequireStatus(http.StatusOK, http.MethodGet, makeObjectPath("gifts/drafts/photo"), nil)
		c.RequireStatus(http.StatusUnauthorized, http.MethodGet, makeObjectPath("gifts/drafts/photo"), nil, "Authorization", "")
		c.RequireStatus(http.StatusUnauthorized, http.MethodGet, "/v1/buckets/gifts/metadata/drafts/photo", nil, "Authorization", "")
		response, err := (&http.Client{Timeout: clustertest.WaitTimeout}).Get(c.Manifest().S3.Endpoints[0] + "/gifts/drafts/photo")
		c.Require(err)
		if response.Body.Close(); response.StatusCode != http.StatusForbidden {
			t.Errorf("an anonymous GetObject has status %d; expected 403", response.StatusCode)
		}
	}
	limited, err := client.New(client.Options{Gateways: c.Manifest().Gateways, Token: c.createCredential("--write-only", "--prefix", "gifts/smith/1998", "--prefix", "gifts/cafe\u0301").Token})
	c.Require(err)
	defer limited.Close()
	var buckets []client.Bucket
	c.WaitUntil(func() (err error) {
		buckets, err = limited.ListBuckets(t.Context())
		return err
	})
	if prefixes := buckets[0].PrivatePrefixes; !slices.Equal(prefixes, []string{"smith/", "caf\u00e9/"}) {
		t.Errorf("a limited credential sees the private prefixes %q; expected only smith/ and caf\u00e9/", prefixes)
	}
}

var auditLinePattern = regexp.MustCompile(`msg=(intent|audit) action=(\w+)`)

func TestEveryAuditedChangeLogsIntentAndResult(t *testing.T) {
	c := startCluster(t, 1)
	writer, backup, invite := c.createCredential(), c.createCredential("--role", "backup"), c.createCredential("--role", "invite")
	c.putObject("gifts/photo", []byte("first"))
	for _, row := range []struct {
		action, request string
		sender          credential
	}{
		{"overwrite", "S3 PUT /gifts/photo X-Amz-Tagging:rights=cleared", writer},
		{"update", "S3 DELETE /gifts/photo?tagging", writer},
		{"update", "S3 PUT /gifts/photo X-Amz-Copy-Source:gifts/photo X-Amz-Metadata-Directive:REPLACE Content-Type:text/html", writer},
		{"delete", "S3 DELETE /gifts/photo", writer},
		{"undelete", "PUT /v1/buckets/gifts/undelete/photo", writer},
		{"backup", "POST /v1/backups", backup},
		{"invite", "POST /v1/invitations", invite},
	} {
		readLog := func() []byte {
			log, err := os.ReadFile(c.GetNode("gateway-0").LogFile)
			c.Require(err)
			return log
		}
		request, isS3 := strings.CutPrefix(row.request, "S3 ")
		fields, offset, body := strings.Fields(request), len(readLog()), []byte(nil)
		if row.action == "invite" {
			body = []byte("{}")
		}
		c.WaitUntil(func() error {
			if response := c.sendAs(row.sender, isS3, fields[0], fields[1], body, fields[2:]...); response.StatusCode >= http.StatusMultipleChoices {
				return fmt.Errorf("%s has status %d: %s", row.request, response.StatusCode, response.Body)
			}
			return nil
		})
		c.WaitUntil(func() error {
			lines := slices.CompactFunc(auditLinePattern.FindAll(readLog()[offset:], -1), bytes.Equal)
			if actual := string(bytes.Join(lines, []byte(" "))); !strings.HasSuffix(actual, fmt.Sprintf("msg=intent action=%s msg=audit action=%[1]s", row.action)) {
				return fmt.Errorf("%s has logged %q; expected both lines of the action %s", row.request, actual, row.action)
			}
			return nil
		})
	}
}
