package household

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	requestSize = 256 << 10
	// A download keeps downloadRequestCount requests in progress.
	downloadRequestCount = 16
	downloadDeadline     = 30 * time.Second
	// Photo sizes are log-uniform.
	minPhotoSize, maxPhotoSize = 64 << 10, 1 << 20
	// preludeTime is the length of what precedes the measured time in some scenarios.
	preludeTime = 8 * time.Second
	// A call sends callShare of the uplink in datagrams, whatever the delay.
	callShare, callDatagramSize = 0.4, 1000
)

// scenarios start their traffic, and return when the measured time begins.
var scenarios = map[string]func(*trial){
	"download": func(t *trial) { t.startDownload(t.ctx) },
	"photos":   func(t *trial) { t.startPhotos(0.5) },
	"mixed": func(t *trial) {
		t.startDownload(t.ctx)
		t.startPhotos(0.3)
	},
	"household-upload": func(t *trial) {
		t.startDownload(t.ctx)
		t.tasks.Go(func() { t.sendHouseholdUpload(t.ctx) })
	},
	"household-call": func(t *trial) {
		t.startDownload(t.ctx)
		t.tasks.Go(func() { t.stop(t.sendHouseholdCall()) })
	},
	"recovery": func(t *trial) {
		t.startDownload(t.ctx)
		ctx, cancel := context.WithTimeout(t.ctx, preludeTime)
		defer cancel()
		t.sendHouseholdUpload(ctx)
	},
	"faster-link": func(t *trial) { t.downloadAfterRateChange(0.2) },
	"slower-link": func(t *trial) { t.downloadAfterRateChange(5) },
	"cancel": func(t *trial) {
		ctx, cancel := context.WithTimeout(t.ctx, preludeTime)
		defer cancel()
		t.startDownload(ctx)
		<-ctx.Done()
	},
	"store": func(t *trial) {
		t.startPhotos(0.3)
		for range 4 {
			t.tasks.Go(t.sendToPeer)
		}
	},
}

func (t *trial) startDownload(ctx context.Context) {
	for range downloadRequestCount {
		t.tasks.Go(func() {
			for ctx.Err() == nil {
				t.readBytes(ctx, t.conns[0], requestSize, downloadDeadline)
			}
		})
	}
}

// downloadAfterRateChange lets the peer adapt to earlierFactor times the uplink first.
func (t *trial) downloadAfterRateChange(earlierFactor float64) {
	earlier := t.link
	earlier.UplinkBytesPerSecond = int64(float64(earlier.UplinkBytesPerSecond) * earlierFactor)
	setLink := func(next homelink.Link) {
		if err := t.home.SetLink(next); err != nil {
			t.stop(err)
		}
	}
	setLink(earlier)
	t.startDownload(t.ctx)
	syncutil.Sleep(t.ctx, preludeTime)
	setLink(t.link)
}

// startPhotos reads photos through random gateways, with Poisson arrivals that take the given share of the uplink.
// A photo that is unfinished at the end counts with its time so far.
func (t *trial) startPhotos(share float64) {
	random := rand.New(rand.NewPCG(t.options.Seed, 0))
	logRange := math.Log(maxPhotoSize / minPhotoSize)
	meanSeconds := (maxPhotoSize - minPhotoSize) / logRange / (share * float64(t.link.UplinkBytesPerSecond))
	t.tasks.Go(func() {
		for syncutil.Sleep(t.ctx, time.Duration(random.ExpFloat64()*meanSeconds*float64(time.Second))) {
			size, conn := int(minPhotoSize*math.Exp(random.Float64()*logRange)), t.conns[random.IntN(len(t.conns))]
			t.tasks.Go(func() {
				defer t.photos.recordSince(time.Now())
				deadline := time.Second + 2*time.Duration(size)*time.Microsecond
				defer time.AfterFunc(deadline, func() { t.latePhotoCount.Add(1) }).Stop()
				var requests sync.WaitGroup
				for rest := size; rest > 0; rest -= requestSize {
					requests.Go(func() { t.readBytes(t.ctx, conn, min(rest, requestSize), deadline) })
				}
				requests.Wait()
			})
		}
	})
}

// sendToPeer fills the downlink, as a repair does.
func (t *trial) sendToPeer() {
	for t.ctx.Err() == nil {
		if _, _, err := wire.Read.CallWithPayload(t.ctx, t.conns[len(t.conns)-1], &wire.ReadRequest{}, content[:]); err != nil {
			t.stop(err)
		}
	}
}

// sendHouseholdUpload sends on one TCP connection until ctx ends.
func (t *trial) sendHouseholdUpload(ctx context.Context) {
	listener, err := t.listenOnHost()
	if err != nil {
		t.stop(err)
		return
	}
	defer listener.Close()
	t.tasks.Go(func() {
		if receiver, err := listener.Accept(); err == nil {
			context.AfterFunc(ctx, func() { _ = receiver.Close() })
			_, _ = io.Copy(io.Discard, receiver)
		}
	})
	sender, err := t.dialFromHome(ctx, "tcp", listener.Addr().String())
	if err == nil {
		context.AfterFunc(ctx, func() { _ = sender.Close() })
	}
	for err == nil {
		_, err = sender.Write(content[:])
	}
	if ctx.Err() == nil {
		t.stop(err)
	}
}

// sendHouseholdCall returns when the trial ends or fails.
func (t *trial) sendHouseholdCall() error {
	receiver, err := new(net.ListenConfig).ListenPacket(t.ctx, "udp", homelink.HostAddress+":0")
	if err != nil {
		return err
	}
	defer receiver.Close()
	sender, err := t.dialFromHome(t.ctx, "udp", receiver.LocalAddr().String())
	if err != nil {
		return err
	}
	defer sender.Close()
	interval := time.Duration(callDatagramSize / (callShare * float64(t.link.UplinkBytesPerSecond)) * float64(time.Second))
	for next := time.Now(); err == nil && t.ctx.Err() == nil; next = next.Add(interval) {
		time.Sleep(time.Until(next))
		_, err = sender.Write(content[:callDatagramSize])
	}
	return err
}
