//go:build unix

package redirects

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// Clients use the first gateway, and the second one owns every photo.
const entryName, ownerName, photoWidth = "gateway-0", "gateway-1", 300

var imageHeaders = []string{"Sec-Fetch-Dest", "image", "Sec-Fetch-Mode", "no-cors", "Sec-Fetch-Site", "cross-site"}

type cluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T) cluster {
	c := cluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.GatewayCount, options.GatewayCacheBytes = localcluster.GeneratePeers(3), 3, 2, 64<<20
		options.EditNode = func(node *localcluster.Node) {
			for _, argument := range node.Command {
				if address, isMatch := strings.CutPrefix(argument, "--http-address="); isMatch {
					node.Command = append(node.Command, "--public-url=http://"+address)
				}
			}
		}
	})}
	for _, bucket := range []string{"private", "public"} {
		c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+bucket, nil)
	}
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "public", "--public-read")
	return c
}

// photo is a PNG image that only its owner has cached. Its key is its hash.
type photo struct {
	bucket, hash string
	content      []byte
}

func (p photo) getPath() string { return "/v1/buckets/" + p.bucket + "/objects/" + p.hash }

func (c cluster) addPhoto(bucket string) photo {
	getScore := func(hash [32]byte, name string) uint64 {
		return owner.ComputeScore(owner.ComputeKey(hash, 0), owner.ComputeGatewayID(c.GetNodeFlag(name, "--link-address")))
	}
	for pixels := image.NewNRGBA(image.Rect(0, 0, photoWidth, photoWidth)); ; {
		var encoded bytes.Buffer
		_, _ = rand.Read(pixels.Pix)
		c.Require((&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&encoded, pixels))
		if hash := sha256.Sum256(encoded.Bytes()); getScore(hash, ownerName) > getScore(hash, entryName) {
			added := photo{bucket, fmt.Sprintf("%x", hash), encoded.Bytes()}
			c.RequireStatus(http.StatusOK, http.MethodPut, added.getPath(), added.content, "Content-Type", "image/png")
			c.WaitForAnswer(1, http.MethodGet, added.getPath(), nil)
			return added
		}
	}
}

// createLink returns a presigned URL of the first gateway.
func (c cluster) createLink(p photo) string {
	var link struct{ URL string }
	c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/"+p.bucket+"/links/"+p.hash, nil).Body, &link))
	return link.URL
}

// sendGet follows no redirect. headers are pairs of name and value.
func (c cluster) sendGet(url string, headers ...string) (clustertest.Response, error) {
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, url, nil)
	c.Require(err)
	request.Close = true
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return clustertest.Response{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return clustertest.Response{StatusCode: response.StatusCode, Header: response.Header, Body: body}, err
}

// checkContent returns an error unless url has the photo.
func (c cluster) checkContent(p photo, url string, headers ...string) error {
	response, err := c.sendGet(url, headers...)
	if err == nil && (response.StatusCode != http.StatusOK || !bytes.Equal(response.Body, p.content)) {
		return fmt.Errorf("%s has status %d and %d bytes; expected the photo", url, response.StatusCode, len(response.Body))
	}
	return err
}

// obtainTicket returns a new photo, and the location to which an image's request by name is redirected. On a busy machine the
// first gateway may bypass the owner and cache the photo itself, so each attempt has its own.
func (c cluster) obtainTicket(bucket string, headers ...string) (p photo, location string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		p = c.addPhoto(bucket)
		response, err := c.sendGet(c.Manifest().Gateways[0]+p.getPath(), slices.Concat(imageHeaders, headers)...)
		if location = response.Header.Get("Location"); err != nil || response.StatusCode != http.StatusTemporaryRedirect {
			return fmt.Errorf("the read has status %d and error %v; expected a redirect", response.StatusCode, err)
		}
		if cacheControl := response.Header.Get("Cache-Control"); cacheControl != "no-store" || !strings.HasPrefix(location, c.Manifest().Gateways[1]+"/") {
			c.T.Fatalf("the redirect has Location %q and Cache-Control %q; expected the owner and no-store", location, cacheControl)
		}
		return c.checkContent(p, location, imageHeaders...)
	})
	return p, location
}
