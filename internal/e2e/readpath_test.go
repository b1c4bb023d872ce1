//go:build unix

package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var mediaFileBytes = flag.Int("media-file-bytes", 48<<20, "size of the file in TestSeekFetchesOnlyItsChunks")

// collectServedBytes returns the bytes that each peer has served for reads, through all gateways.
func (c *testCluster) collectServedBytes() (byPeer map[uint64]int64, total int64) {
	c.T.Helper()
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	pool := link.NewPool(identity.NewAuthority(clusterFile.Key).NewClientTLS())
	defer pool.Close()
	byPeer = map[uint64]int64{}
	for _, address := range c.Client().GetDirectory().GatewayAddresses {
		reads, err := wire.GetPeerReads.Call(c.T.Context(), pool.Get(address), &wire.Empty{})
		c.Require(err)
		for index, byteCount := range reads.ReadBytes {
			if byteCount > 0 {
				byPeer[reads.PeerIds[index]] += byteCount
				total += byteCount
			}
		}
	}
	return byPeer, total
}

// comparingWriter compares without buffering. With -race, the buffers of 300 readers stall the process for seconds.
type comparingWriter struct{ remaining []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	var isEqual bool
	if w.remaining, isEqual = bytes.CutPrefix(w.remaining, data); !isEqual {
		return 0, fmt.Errorf("a write of %d bytes differs from the expected content, of which %d bytes remain", len(data), len(w.remaining))
	}
	return len(data), nil
}

func (c *testCluster) checkReadThrough(gateway *client.Client, file clustertest.File) error {
	body := comparingWriter{remaining: file.Content}
	if _, err := gateway.Get(c.T.Context(), file.Hash, &body); err != nil {
		return err
	}
	if len(body.remaining) > 0 {
		return fmt.Errorf("file %s lacks its last %d bytes", file.Hash, len(body.remaining))
	}
	return nil
}

func (c *testCluster) connectEachGateway() (gateways []*client.Client) {
	for _, url := range c.Manifest().Gateways {
		gateways = append(gateways, c.Connect(url))
		c.T.Cleanup(gateways[len(gateways)-1].Close)
	}
	return gateways
}

func withThreeCachingGateways(isPartitioned bool) func(*localcluster.Options) {
	return func(options *localcluster.Options) {
		options.GatewayCount, options.GatewayCacheBytes = 3, 64<<20
		options.EditNode = func(node *localcluster.Node) {
			if node.Role == localcluster.RoleGateway && !isPartitioned {
				node.Command = append(node.Command, "--partition-cache=false")
			}
		}
	}
}

const (
	flashCrowdReaderCount = 300
	flashCrowdFileSize    = 400_000
)

// runFlashCrowd reads a file concurrently through gateways, and ends the test unless every read has its bytes.
func (c *testCluster) runFlashCrowd(gateways []*client.Client, file clustertest.File) {
	c.T.Helper()
	var readers errgroup.Group
	for index := range flashCrowdReaderCount {
		readers.Go(func() error { return c.checkReadThrough(gateways[index%len(gateways)], file) })
	}
	c.Require(readers.Wait())
}

// This test is for servers with the race detector, whose slowness causes any number of hedges.
func TestFlashCrowdReadsCorrectBytes(t *testing.T) {
	for _, name := range []string{"per_gateway", "partitioned"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withThreeCachingGateways(name == "partitioned"))
			c.runFlashCrowd(c.connectEachGateway(), c.UploadOnce(clustertest.MakeContent(flashCrowdFileSize)))
		})
	}
}

func TestFlashCrowdFetchesOncePerGateway(t *testing.T) {
	for name, expectedCopies := range map[string]float64{"per_gateway": 3, "partitioned": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withThreeCachingGateways(name == "partitioned"))
			file, gateways := c.UploadOnce(clustertest.MakeContent(flashCrowdFileSize)), c.connectEachGateway()
			c.WaitForHolders(file, "online", 8)
			c.runFlashCrowd(gateways, file)
			_, servedBytes := c.collectServedBytes()
			fetchedCopies := float64(servedBytes) / float64(crypt.ComputeSealedSize(int64(len(file.Content))))
			t.Logf("%d reads through 3 gateways fetched the file %.2f times", flashCrowdReaderCount, fetchedCopies)
			// On a loaded machine, each gateway may skip a silent owner, and hedges add one chunk or one request each.
			// The factor of 3 also limits the hedges.
			latencyHedges := c.sumGatewayCounter(`holdfast_gateway_hedges_total{reason="latency"}`)
			stallHedges := c.sumGatewayCounter(`holdfast_gateway_hedges_total{reason="stall"}`)
			hedgedCopies := latencyHedges*crypt.ChunkSize/float64(len(file.Content)) + stallHedges
			if fetchedCopies < expectedCopies || fetchedCopies > min(3*expectedCopies, float64(len(gateways))+hedgedCopies+0.01) {
				t.Errorf("the file was fetched %.2f times, at most %.2f by hedges; expected about %v", fetchedCopies, hedgedCopies, expectedCopies)
			}
		})
	}
}

func TestPartitionedCacheSurvivesOwnerAndHonoursDeletes(t *testing.T) {
	c := startCluster(t, withThreeCachingGateways(true))
	gateways := c.connectEachGateway()
	var files []clustertest.File
	for index := range 12 {
		files = append(files, c.UploadOnce(clustertest.MakeContent(index*150_000)))
		c.Require(c.checkReadThrough(gateways[0], files[index]))
	}
	for _, file := range files[:3] {
		c.Require(gateways[1].Delete(t.Context(), file.Hash))
		for _, gateway := range gateways {
			if err := c.checkReadThrough(gateway, file); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("the read of a deleted file returned %v", err)
			}
		}
	}
	c.ApplyToNodes(c.PauseNode, "gateway-2")
	for _, file := range files[3:] {
		c.Require(c.checkReadThrough(gateways[0], file))
	}
}

func TestLargeReadStripesAcrossHolders(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Settings.ShardCount = 1
		for _, peer := range options.Peers {
			peer.Spec.UplinkBytesPerSecond = 20_000_000 / 8
		}
	})
	file := c.UploadOnce(clustertest.MakeContent(16 << 20))
	c.WaitForHolders(file, "online", 8)
	// The gateway's location index follows the leader with a delay. It has all holders once it has a later file of the shard.
	c.UploadOnce(clustertest.MakeContent(1))
	c.WaitUntil(func() error {
		if fileCount := c.sumGatewayCounter("holdfast_gateway_indexed_files"); fileCount != 2 {
			return fmt.Errorf("the location index has %v files; expected 2", fileCount)
		}
		return nil
	})
	startedAt := time.Now()
	c.Require(c.CheckRead(file))
	elapsed := time.Since(startedAt)
	byPeer, total := c.collectServedBytes()
	largestShare := float64(slices.Max(slices.Collect(maps.Values(byPeer)))) / float64(total)
	t.Logf("read 16 MiB in %v from %d holders with 20 Mbit/s each; the largest share is %.2f", elapsed, len(byPeer), largestShare)
	if len(byPeer) < 6 || largestShare > 0.4 {
		t.Errorf("bytes by holder are %v; expected at least 6 holders, none above 40%%", byPeer)
	}
}

// makeWaveFile returns noise as 16-bit stereo PCM, which every browser plays, with its duration in seconds.
func makeWaveFile(size int) (content []byte, seconds int) {
	const headerSize, sampleRate, bytesPerSecond = 44, 48000, 4 * 48000
	content = clustertest.MakeContent(size)
	header := []byte("RIFF....WAVEfmt ")
	for _, field := range []uint32{16, 2<<16 | 1, sampleRate, bytesPerSecond, 16<<16 | 4} {
		header = binary.LittleEndian.AppendUint32(header, field)
	}
	binary.LittleEndian.PutUint32(header[4:], uint32(size-8))
	copy(content, binary.LittleEndian.AppendUint32(append(header, "data"...), uint32(size-headerSize)))
	return content, size / bytesPerSecond
}

func TestSeekFetchesOnlyItsChunks(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.PublicRead, options.Settings.Target = true, 3 })
	content, seconds := makeWaveFile(*mediaFileBytes)
	file := c.UploadOnce(content)

	const length = 100_000
	offset, startedAt := int64(len(content)/2+12345), time.Now()
	var body bytes.Buffer
	_, err := c.API.GetRange(t.Context(), file.Hash, offset, length, &body)
	c.Require(err)
	elapsed := time.Since(startedAt)
	_, rangeBytes := c.collectServedBytes()
	t.Logf("a %d-byte range of a %d-byte file fetched %d bytes in %v", length, len(content), rangeBytes, elapsed)
	// The range covers at most three chunks, and each may be hedged.
	if !bytes.Equal(body.Bytes(), content[offset:][:length]) || rangeBytes > 6*crypt.SealedChunkSize {
		t.Fatalf("the range has wrong bytes or fetched %d", rangeBytes)
	}

	t.Run("browser", func(t *testing.T) {
		browser, cancel := context.WithTimeout(startBrowser(t), 4*clustertest.WaitTimeout)
		defer cancel()
		// The player seeks to 90% of the file, and plays for longer than one shortened range lasts.
		const page = `<video muted preload="metadata" src="%s/v1/files/%s"
			onloadedmetadata="this.currentTime = %d; this.playbackRate = 16; this.play()"
			ontimeupdate="if (this.currentTime > %d) { this.pause(); document.title = 'played' }"></video>`
		site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/html")
			fmt.Fprintf(writer, page, c.Manifest().Gateways[0], file.Hash, seconds*9/10, seconds*9/10+15)
		}))
		defer site.Close()
		startedAt := time.Now()
		c.Require(chromedp.Do(browser, chromedp.Navigate(site.URL)))
		c.WaitUntil(func() error {
			state, err := chromedp.Run(browser, chromedp.Evaluate[string]("document.title + ' ' + document.querySelector('video').error?.message"))
			if !strings.HasPrefix(state, "played") {
				return errors.Join(err, fmt.Errorf("the player's state is %q", state))
			}
			return nil
		})
		_, total := c.collectServedBytes()
		t.Logf("loading, a seek and 15 s of playback fetched %d bytes in %v", total-rangeBytes, time.Since(startedAt))
		if total > int64(len(content))/2 {
			t.Errorf("the player fetched %d of %d bytes", total, len(content))
		}
	})
}
