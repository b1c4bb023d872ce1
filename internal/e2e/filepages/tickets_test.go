//go:build unix

package filepages

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func (p *page) formatPageRequest(route, key string) string {
	return "/files/api/" + route + "?" + url.Values{"bucket": {p.bucket}, "key": {key}}.Encode()
}

// requestTicket returns the ticket's path and query.
func (p *page) requestTicket(token, key string) string {
	p.T.Helper()
	var issued struct{ URL string }
	p.Require(json.Unmarshal(p.RequireStatus(http.StatusOK, http.MethodGet, p.formatPageRequest("content-ticket", key), nil, "Authorization", "Bearer "+token).Body, &issued))
	return issued.URL
}

// startRequest sends no credential. headers has names and values in turn.
func (p *page) startRequest(url string, headers ...string) *http.Response {
	p.T.Helper()
	request, err := http.NewRequestWithContext(p.T.Context(), http.MethodGet, url, nil)
	p.Require(err)
	request.Close = true
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	p.Require(err)
	return response
}

func (p *page) fetchURL(url string) clustertest.Response {
	p.T.Helper()
	return p.readResponse(p.startRequest(url))
}

func (p *page) readResponse(response *http.Response) clustertest.Response {
	p.T.Helper()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	p.Require(err)
	return clustertest.Response{StatusCode: response.StatusCode, Header: response.Header, Body: body}
}

func testTickets(p *page) {
	gateway, reader := p.Manifest().Gateways[0], p.createCredential("--read-only", "--prefix", "tickets/open")
	p.putObject("open/a", "text/plain", "first")
	p.putObject("open/a", "text/plain", "second")
	p.putObject("open-not/a", "text/plain", "secret")
	for path, status := range map[string]int{
		p.formatPageRequest("content-ticket", "open-not/a"): 403, p.formatPageRequest("zip-entries", ""): 403, p.formatPageRequest("zip-entries", "open"): 400,
		p.formatPageRequest("zip-entries", "open/absent/"): 404,
	} {
		p.RequireStatus(status, http.MethodGet, path, nil, "Authorization", "Bearer "+reader.Token)
		p.RequireStatus(http.StatusUnauthorized, http.MethodGet, path, nil, "Authorization", "")
	}
	p.RequireStatus(http.StatusForbidden, http.MethodGet, p.formatPageRequest("zip-entries", ""), nil, "Authorization", "Bearer "+p.createCredential("--role", "audit").Token)

	page, err := p.API.ListVersionPage(p.T.Context(), p.bucket, client.VersionListOptions{Key: "open/a"})
	p.Require(err)
	versionPath := p.getObjectPath("open/a") + "?version_id=" + page.Versions[0].VersionID
	if body := p.RequireStatus(http.StatusOK, http.MethodGet, versionPath, nil, "Authorization", "Bearer "+reader.Token).Body; string(body) != "first" {
		p.T.Errorf("the version has %q", body)
	}
	p.RequireCommand(cliutil.ExitSuccess, "bucket", "set", p.bucket, "--public-read")
	content := gateway + p.requestTicket(reader.Token, "open/a")
	for url, status := range map[string]int{
		content: 200, gateway + versionPath: 401, strings.Replace(content, "open", "open-not", 1): 403,
		strings.Replace(content, "version_id=", "version_id="+page.Versions[0].VersionID, 1): 403,
	} {
		if response := p.fetchURL(url); response.StatusCode != status || strings.Contains(url, reader.Token) {
			p.T.Errorf("%s has status %d; expected %d", url, response.StatusCode, status)
		}
	}
	p.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", reader.AccessKey)
	if status := p.fetchURL(content).StatusCode; status != http.StatusUnauthorized {
		p.T.Errorf("the ticket of a revoked credential has status %d", status)
	}
}
