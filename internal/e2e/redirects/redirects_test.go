//go:build unix

package redirects

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func (c cluster) expectStatus(subject, url string, expected int) {
	c.T.Helper()
	var response clustertest.Response
	c.WaitUntil(func() (err error) {
		if response, err = c.sendGet(url); response.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s has status 503: %s", subject, response.Body)
		}
		return err
	})
	if response.StatusCode != expected {
		c.T.Errorf("%s has status %d; expected %d", subject, response.StatusCode, expected)
	}
}

func TestTicketEndsWithTheRightToRead(t *testing.T) {
	c := startCluster(t)
	authorization := []string{"Authorization", "Bearer " + c.Manifest().Token}

	deleted, location := c.obtainTicket("private", authorization...)
	if accessKey, secret, _ := strings.Cut(c.Manifest().Token, "."); strings.Contains(location, accessKey) || strings.Contains(location, secret) {
		t.Errorf("the location %s has a part of the token", location)
	}
	c.expectStatus("a truncated ticket", location[:len(location)-4], http.StatusForbidden)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, deleted.getPath(), nil)
	c.expectStatus("the ticket of a deleted name", location, http.StatusNotFound)

	takenDown, location := c.obtainTicket("private", authorization...)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", takenDown.hash, "--reason", "test")
	c.expectStatus("the ticket after a takedown", location, http.StatusNotFound)

	_, location = c.obtainTicket("public")
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "public", "--public-read=false")
	c.expectStatus("the ticket of a closed bucket", location, http.StatusUnauthorized)

	var credential struct {
		Token     string
		AccessKey string `json:"access_key"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "visitor")
	_, location = c.obtainTicket("private", "Authorization", "Bearer "+credential.Token)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", credential.AccessKey)
	c.WaitUntil(func() error {
		if response, err := c.sendGet(location); response.StatusCode != http.StatusUnauthorized {
			return fmt.Errorf("the ticket of a revoked credential has status %d and error %v", response.StatusCode, err)
		}
		return nil
	})
}

func TestOnlyBrowsersAreRedirectedAndOnlyToAServingOwner(t *testing.T) {
	c := startCluster(t)
	entryURL := c.Manifest().Gateways[0]
	p, _ := c.obtainTicket("public")
	c.Require(c.checkContent(p, entryURL+p.getPath()))
	c.Require(c.checkContent(p, c.createLink(p)))

	p, _ = c.obtainTicket("public")
	c.ApplyToNodes(c.PauseNode, ownerName)
	expectNoRedirect := func(state string) {
		c.WaitUntil(func() error {
			response, err := c.sendGet(entryURL+p.getPath(), imageHeaders...)
			if response.StatusCode == http.StatusTemporaryRedirect {
				t.Fatalf("the read is redirected to a gateway that is %s", state)
			} else if err == nil && !slices.Equal(response.Body, p.content) {
				return fmt.Errorf("the read has status %d", response.StatusCode)
			}
			return err
		})
	}
	expectNoRedirect("paused")
	c.ApplyToNodes(c.ResumeNode, ownerName)

	p, _ = c.obtainTicket("public")
	healthURL, stopped := c.Manifest().Gateways[1]+"/healthz", make(chan error)
	go func() { stopped <- c.StopNode(ownerName) }()
	c.WaitUntil(func() error {
		if response, err := c.sendGet(healthURL); err == nil && !strings.Contains(string(response.Body), "stopping") {
			return fmt.Errorf("the owner's health is %s; expected that it stops", response.Body)
		}
		return nil
	})
	expectNoRedirect("stopping")
	c.Require(<-stopped)
}
