//go:build unix

package filepages

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func testArchive(p *page) {
	expected := map[string]string{"album/vidéo 100%.mp4": string(clustertest.MakeContent(9 << 20)), "album/empty": "", "album/last": "the file that is purged"}
	for key, content := range expected {
		p.putObject(key, "video/mp4", content)
	}
	p.signIn(p.Manifest().Gateways[0], p.createCredential("--read-only", "--prefix", "zip/album").Token, "zip/album/")
	p.waitForRows("empty", "last", "vidéo 100%.mp4")
	if files := p.downloadArchive("album.zip"); !maps.Equal(files, expected) {
		p.T.Errorf("the archive has %.40q", files)
	}
	p.finishJob("Finished: 3 collected")

	// A file is purged between the listing and the first read.
	p.evaluateScript(fmt.Sprintf(`(() => {
		const { open } = XMLHttpRequest.prototype;
		XMLHttpRequest.prototype.open = function (method, url) {
			if (url.startsWith("/v1/files/")) {
				const purge = new XMLHttpRequest();
				open.call(purge, "DELETE", %q, false);
				purge.setRequestHeader("Authorization", %q);
				purge.send();
			}
			open.call(this, method, url);
		};
		URL.createObjectURL = () => { window.isSaved = true; };
	})()`, p.getObjectPath("album/last")+"?purge=true", "Bearer "+p.Manifest().Token))
	p.pressControl("Download ZIP")
	p.waitForText("#notice", "album.zip was not saved")
	p.waitForText(".job ul", "album/last")
	p.waitForScript(`!window.isSaved`)
	p.RequireStatus(http.StatusNotFound, http.MethodGet, p.getObjectPath("album/last"), nil)
}

// sparseArchive has zeros between Head and Tail.
type sparseArchive struct {
	Head, Tail []byte
	Size       int64
}

func (a sparseArchive) ReadAt(buffer []byte, offset int64) (int, error) {
	for index := range buffer {
		switch position, tailOffset := offset+int64(index), a.Size-int64(len(a.Tail)); {
		case position < int64(len(a.Head)):
			buffer[index] = a.Head[position]
		case position >= tailOffset && position < a.Size:
			buffer[index] = a.Tail[position-tailOffset]
		default:
			buffer[index] = 0
		}
	}
	return len(buffer), nil
}

// The first entry repeats one blob, so its 5 GiB take no space.
func testLargeArchive(p *page) {
	p.signIn(p.Manifest().Gateways[0], p.Manifest().Token, "zip64/")
	p.evaluateScript(`import("/files/zip.js").then(async ({ buildArchive, updateCRC }) => {
		const modTime = Date.UTC(1998, 4, 31, 12, 0, 1), zeros = new Blob([new Uint8Array(16 << 20)]);
		const archive = buildArchive([
			{ name: "large", size: 320 * zeros.size, crc: 0, modTime, blobs: Array(320).fill(zeros) },
			{ name: "é", size: 4, crc: updateCRC(0, new TextEncoder().encode("last")), modTime: Date.UTC(1974, 5), blobs: [new Blob(["last"])] },
		]);
		const encode = async (blob) => btoa(String.fromCharCode(...new Uint8Array(await blob.arrayBuffer())));
		window.result = JSON.stringify({ Head: await encode(archive.slice(0, 1000)), Tail: await encode(archive.slice(-1000)), Size: archive.size });
	})`)
	p.waitForScript(`window.result !== undefined`)
	var archive sparseArchive
	p.Require(json.Unmarshal([]byte(p.evaluateScript(`window.result`)), &archive))
	reader, err := zip.NewReader(archive, archive.Size)
	p.Require(err)
	content, err := fs.ReadFile(reader, "é")
	large := reader.File[0]
	if string(content) != "last" || large.UncompressedSize64 != 5<<30 || !large.Modified.Equal(time.Date(1998, 5, 31, 12, 0, 1, 0, time.UTC)) || large.Mode() != 0o644 {
		p.T.Errorf("the last entry has %q (%v), and the first the header %+v", content, err, large.FileHeader)
	}
	if modTime := reader.File[1].Modified; !modTime.Equal(time.Date(1974, 6, 1, 0, 0, 0, 0, time.UTC)) {
		p.T.Errorf("the entry of June 1974 has the time %v", modTime)
	}
}
