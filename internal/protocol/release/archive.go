package release

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// PartBytes is the most that one call transfers of an archive.
	PartBytes = 256 << 10
	// MaxArchiveBytes is about ten times a release's.
	MaxArchiveBytes = 128 << 20
	partTimeout     = 2 * time.Minute
)

// The programs in an archive. The second has only the commands of 'holdfast peer', and takes less memory.
const (
	MainProgramName = "holdfast"
	PeerProgramName = "holdfast-peer"
)

// Digest is a SHA-256.
type Digest = [sha256.Size]byte

// ErrWrongDigest is wrapped by the error for an archive that does not have its checksum.
var ErrWrongDigest = errors.New("the archive does not match its checksum")

// CheckDigest reads an archive to its end.
func CheckDigest(archive io.Reader, expected Digest) error {
	hash := sha256.New()
	if _, err := io.Copy(hash, archive); err != nil {
		return err
	}
	if actual := Digest(hash.Sum(nil)); actual != expected {
		return fmt.Errorf("%w: its SHA-256 is %x; expected %x", ErrWrongDigest, actual, expected)
	}
	return nil
}

// DownloadArchive writes an archive from a gateway to destination. After an error, the caller must discard those bytes.
func DownloadArchive(ctx context.Context, method link.Method[wire.ArchivePart, wire.Empty], gateway link.Caller, digest Digest, destination io.Writer) error {
	parts := &partReader{readPart: func(offset int64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, partTimeout)
		defer cancel()
		_, part, err := method.CallWithPayload(ctx, link.WithBackground(gateway), &wire.ArchivePart{Sha256: digest[:], Offset: offset}, nil)
		return part, err
	}}
	return CheckDigest(io.TeeReader(io.LimitReader(parts, MaxArchiveBytes), destination), digest)
}

// partReader joins parts, up to the first empty one.
type partReader struct {
	readPart func(offset int64) ([]byte, error)
	offset   int64
	unread   []byte
}

func (r *partReader) Read(buffer []byte) (byteCount int, err error) {
	if len(r.unread) == 0 {
		if r.unread, err = r.readPart(r.offset); err != nil {
			return 0, err
		} else if len(r.unread) == 0 {
			return 0, io.EOF
		}
	}
	byteCount = copy(buffer, r.unread)
	r.unread, r.offset = r.unread[byteCount:], r.offset+int64(byteCount)
	return byteCount, nil
}

// ExtractProgram writes the program of that name in file, which has the verified archive, to destination. If the archive lacks
// it, that is the program of MainProgramName, which accepts the same arguments.
func (a Archive) ExtractProgram(file *os.File, programName string, destination io.Writer) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	program, err := a.openProgram(io.NewSectionReader(file, 0, info.Size()), programName)
	if errors.Is(err, fs.ErrNotExist) {
		program, err = a.openProgram(io.NewSectionReader(file, 0, info.Size()), MainProgramName)
	}
	if err == nil {
		_, err = io.Copy(destination, program)
	}
	if err != nil {
		return fmt.Errorf("extract the program from %s: %w", a.Name, err)
	}
	return nil
}

func (a Archive) openProgram(content *io.SectionReader, programName string) (io.Reader, error) {
	if directory, isZip := strings.CutSuffix(a.Name, ".zip"); isZip {
		files, err := zip.NewReader(content, content.Size())
		if err != nil {
			return nil, err
		}
		return files.Open(directory + "/" + programName + ".exe")
	}
	decompressed, err := gzip.NewReader(content)
	if err != nil {
		return nil, err
	}
	for files := tar.NewReader(decompressed); ; {
		if header, err := files.Next(); errors.Is(err, io.EOF) {
			return nil, fs.ErrNotExist
		} else if err != nil || header.Name == strings.TrimSuffix(a.Name, ".tar.gz")+"/"+programName {
			return files, err
		}
	}
}

// ReadArchive returns the content of the file at path, if it has digest.
func ReadArchive(path string, digest Digest) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > MaxArchiveBytes {
		return nil, fmt.Errorf("%s has %d bytes; the limit is %d", path, info.Size(), MaxArchiveBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := CheckDigest(bytes.NewReader(content), digest); err != nil {
		return nil, link.Errorf(link.CodeCorrupt, "%s: %v", path, err)
	}
	return content, nil
}
