package throughput

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// newCipherStep returns a step that encrypts or decrypts buffer with AES-GCM.
func newCipherStep(b *testing.B, buffer []byte, keySize int, isOpen bool) func() error {
	block, err := aes.NewCipher(make([]byte, keySize))
	testutil.RequireNoError(b, err)
	aead, err := cipher.NewGCM(block)
	testutil.RequireNoError(b, err)
	nonce := make([]byte, aead.NonceSize())
	sealed := aead.Seal(nil, nonce, buffer, nil)
	if isOpen {
		return func() error { _, err := aead.Open(buffer[:0], nonce, sealed, nil); return err }
	}
	return func() error { aead.Seal(sealed[:0], nonce, buffer, nil); return nil }
}

// newLoopbackStep sends and receives on one goroutine, so it includes no wakeup.
func newLoopbackStep(b *testing.B, buffer []byte) func() error {
	listener, err := net.Listen("tcp", loopbackHost+":0")
	testutil.RequireNoError(b, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(b, err)
	receiver, err := listener.Accept()
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	return func() error {
		if _, err := sender.Write(buffer); err != nil {
			return err
		}
		_, err := io.ReadFull(receiver, buffer)
		return err
	}
}

func newPageCacheStep(b *testing.B, buffer []byte) func() error {
	const fileSize = 32 << 20
	path := filepath.Join(b.TempDir(), "data")
	testutil.RequireNoError(b, os.WriteFile(path, make([]byte, fileSize), 0o600))
	file, err := os.Open(path)
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { _ = file.Close() })
	var offset int64
	return func() error {
		offset = (offset + int64(len(buffer))) % fileSize
		_, err := file.ReadAt(buffer, offset)
		return err
	}
}

// BenchmarkRoofline reports the throughput of each step of an uncached read, on all cores at once.
func BenchmarkRoofline(b *testing.B) {
	const stepBytes = 64 << 10
	for _, test := range []struct {
		name    string
		newStep func(*testing.B, []byte) func() error
	}{
		{"sha256", func(_ *testing.B, buffer []byte) func() error {
			return func() error { sha256.Sum256(buffer); return nil }
		}},
		{"file-open", func(b *testing.B, buffer []byte) func() error { return newCipherStep(b, buffer, 32, true) }},
		{"tls-seal", func(b *testing.B, buffer []byte) func() error { return newCipherStep(b, buffer, 16, false) }},
		{"tls-open", func(b *testing.B, buffer []byte) func() error { return newCipherStep(b, buffer, 16, true) }},
		{"loopback", newLoopbackStep},
		{"page-cache", newPageCacheStep},
	} {
		b.Run(test.name, func(b *testing.B) {
			steps := make(chan func() error, runtime.GOMAXPROCS(0))
			for range cap(steps) {
				steps <- test.newStep(b, make([]byte, stepBytes))
			}
			b.SetBytes(stepBytes)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for step := <-steps; iterations.Next(); {
					if err := step(); err != nil {
						b.Error(err)
						return
					}
				}
			})
		})
	}
}
