//go:build unix

package collections

import (
	"crypto/md5"
	"crypto/sha512"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// The subtests share a cluster, and each has its own prefix.
func TestCommandsOnADonorsFiles(t *testing.T) {
	cluster := startCluster(t)
	for name, test := range map[string]func(testCluster){
		"verify": testVerify, "exclude": testExclude, "dry run": testDryRun, "no match": testRemoveWithoutMatch, "look-alikes": testLookAlikes,
	} {
		t.Run(name, func(subtest *testing.T) {
			cluster.T = subtest
			defer func() { cluster.T = t }()
			test(cluster)
		})
	}
}

func testVerify(c testCluster) {
	bag := c.writeFiles("bagit.txt", "BagIt-Version: 1.0\n", "data/a b.jpg", "first", "data/sub/cafe\u0301", "second",
		"manifest-sha512.txt", fmt.Sprintf("%x  data/a b.jpg\r\n%X  data/sub/caf\u00e9\r\n", sha512.Sum512([]byte("first")), sha512.Sum512([]byte("second"))))
	c.putDirectory(bag, "family/bag")
	c.requireText(cliutil.ExitSuccess, []string{"verify", bag, "family/bag"}, "family/bag/data/: 2 matching, 0 different, 0 missing, 0 extra")
	c.requireText(cliutil.ExitSuccess, []string{"verify", filepath.Join(bag, "manifest-sha512.txt"), "family/bag/data"}, "2 matching")
	verifyList := func(code cliutil.ExitCode, list string, expected ...string) {
		c.T.Helper()
		c.requireText(code, []string{"verify", filepath.Join(c.writeFiles("list", list), "list"), "family/bag/data"}, expected...)
	}
	verifyList(cliutil.ExitSuccess, fmt.Sprintf("\ufeff%x *.\\sub\\caf\u00e9\r\n", md5.Sum([]byte("second"))), "extra: family/bag/data/a b.jpg", "1 matching")
	verifyList(cliutil.ExitNotFound, computeHash("first")+"  ./a b.jpg\n"+computeHash("third")+"  c\n", "missing: family/bag/data/c", "1 matching")
	verifyList(cliutil.ExitCorrupt, computeHash("other")+"  a b.jpg\n", "different: family/bag/data/a b.jpg")
	verifyList(cliutil.ExitCorrupt, fmt.Sprintf("MD5 (a b.jpg) = %x\n", md5.Sum([]byte("other"))), "different: family/bag/data/a b.jpg")
	verifyList(cliutil.ExitFailure, "name,size\n", "line 1")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "family/bag/bagit.txt", "family/bag/data/")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/bag/data/bagit.txt", "family/bag/data/stray")
	c.requireText(cliutil.ExitConflict, []string{"verify", bag, "family/bag", "--json"}, `{"status":"extra","bucket":"family","key":"bag/data/stray"}`, `"code":"conflict"`)
	payload := computeHash("first") + "  data/a b.jpg\n" + computeHash("second") + "  data/sub/caf\u00e9\n"
	for _, list := range []string{payload, payload + computeHash("BagIt-Version: 1.0\n") + "  bagit.txt\n"} {
		c.requireText(cliutil.ExitConflict, []string{"verify", filepath.Join(c.writeFiles("renamed", list), "renamed"), "family/bag"}, "extra: family/bag/data/stray")
	}
	twoManifests := c.writeFiles("manifest-sha256.txt", payload, "manifest-md5.txt", fmt.Sprintf("%x  data/absent\n", md5.Sum(nil)))
	c.requireText(cliutil.ExitNotFound, []string{"verify", twoManifests, "family/bag"}, "missing: family/bag/data/absent")
	verifyList(cliutil.ExitCorrupt, strings.Repeat("ab", 64)+"  a b.jpg\n", "taken for SHA-512")
}

func testExclude(c testCluster) {
	directory := c.writeFiles("a.jpg", "1", "._a.jpg", "2", "sub/Thumbs.db", "3", "sub/cache", "4", "cache/b.jpg", "5", "top.txt", "6", "sub/top.txt", "7")
	arguments := []string{directory, "family/exclude", "--exclude", "._*", "--exclude", "thumbs.db", "--exclude", "cache/", "--exclude", "/top.txt"}
	c.putDirectory(arguments...)
	c.requireKeys("exclude/", "a.jpg sub/cache sub/top.txt")
	c.requireText(cliutil.ExitSuccess, append([]string{"put", "--dry-run"}, arguments...), "4 excluded")
	c.requireText(cliutil.ExitUsage, []string{"put", filepath.Join(directory, "a.jpg"), "--exclude", "*.jpg"}, "is no directory")
	c.requireText(cliutil.ExitUsage, []string{"put", directory, "--exclude", "["}, "wildcards")
}

func testDryRun(c testCluster) {
	c.putDirectory(c.writeFiles("from/a", "1", "from/b", "2", "to/b", "3"), "family/dry")
	c.requireText(cliutil.ExitConflict, []string{"mv", "-r", "--dry-run", "family/dry/from", "family/dry/to"},
		"would be moved: family/dry/from/a -> family/dry/to/a\n", "family/dry/to/b exists with different content", "1 would be moved")
	c.requireText(cliutil.ExitSuccess, []string{"mv", "-r", "--dry-run", "--overwrite", "family/dry/from", "family/dry/to"}, "2 would be moved")
	c.requireText(cliutil.ExitSuccess, []string{"mv", "--dry-run", "family/dry/from/a", "new/"}, "would be created: bucket new", "would be moved: family/dry/from/a -> new/a")
	c.requireText(cliutil.ExitSuccess, []string{"cp", "--dry-run", computeHash("1"), "family/dry/c"}, "would be copied")
	c.RequireCommand(cliutil.ExitNotFound, "cp", "--dry-run", computeHash("absent"), "family/dry/c")
	c.RequireCommand(cliutil.ExitNotFound, "ls", "new")
	c.requireKeys("dry/", "from/a from/b to/b")

	const blocked = "content that a dry run must refuse"
	c.RequireCommand(cliutil.ExitSuccess, "takedown", computeHash(blocked), "--reason", "test")
	c.requireText(cliutil.ExitDenied, []string{"put", "--dry-run", c.writeFiles("blocked", blocked, "allowed", "1"), "family/dry"}, "taken down", "1 would be stored")
	c.putDirectory(c.writeFiles("a", "four"), "limited/old")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "limited/old/a", "limited/a")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "limited", "7")
	c.WaitUntil(func() error {
		if result := c.RunCommand("cp", "--dry-run", "limited/a", "limited/b"); result.ExitCode != cliutil.ExitDenied {
			return fmt.Errorf("the dry run of a copy above the quota has the exit code %v; expected %v", result.ExitCode, cliutil.ExitDenied)
		}
		return nil
	})
	c.requireText(cliutil.ExitDenied, []string{"put", "--dry-run", c.writeFiles("a", "four", "b", "22", "c", "33"), "limited/"}, "1 would be stored", "1 unchanged", "would have 1 bytes left")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "--dry-run", "limited/a", "limited/b")
	history, err := c.API.ListVersionPage(c.T.Context(), "limited", client.VersionListOptions{Key: "old/a", IsHistory: true})
	c.Require(err)
	undelete := []string{"undelete", "--dry-run", "--version", history.Versions[0].VersionID, "limited/old/a"}
	c.RequireCommand(cliutil.ExitSuccess, undelete...)
	// Once the object has left the bucket, its undelete needs space.
	c.RequireCommand(cliutil.ExitSuccess, "mv", "limited/a", "family/departed")
	c.putDirectory(c.writeFiles("b", "five"), "limited/")
	c.RequireCommand(cliutil.ExitDenied, undelete...)
}

func testRemoveWithoutMatch(c testCluster) {
	for _, arguments := range [][]string{{"family/typo"}, {"-r", "family/typo/"}, {"--purge", "family/typo"}, {"absent/a"}, {computeHash("absent")}} {
		c.requireText(cliutil.ExitSuccess, append([]string{"rm"}, arguments...), "nothing matched")
	}
	c.putDirectory(c.writeFiles("a", "removed"), "family/remove")
	for _, argument := range []string{"family/remove/a", c.Upload([]byte("unnamed")).Hash} {
		if result := c.RunCommand("rm", argument); result.ExitCode != cliutil.ExitSuccess || result.Log != "" {
			c.T.Errorf("rm %s has exit code %d and printed %q", argument, result.ExitCode, result.Log)
		}
	}
}

func testLookAlikes(c testCluster) {
	const composed, decomposed = "\u00e9", "e\u0301"
	c.putDirectory(c.writeFiles(decomposed+"/"+decomposed, "photo"), "family/"+decomposed)
	directory := c.writeFiles(composed+"/"+composed, "photo", composed+"/new", "new")
	c.putDirectory(directory, "family/"+composed)
	c.putDirectory(filepath.Join(directory, composed, composed), "family/"+composed+"/"+composed+"/")
	c.requireText(cliutil.ExitConflict, []string{"put", filepath.Join(directory, composed, "new"), "family/" + composed + "/" + composed + "/" + composed},
		"using the stored Unicode normalization", "different content")
	c.putDirectory(directory, "family/source")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "-r", "family/source", "family/"+composed)
	c.requireKeys(composed, "")
	c.requireKeys(decomposed+"/"+decomposed+"/", decomposed+" new")
	c.requireText(cliutil.ExitNotFound, []string{"ls", "family/" + composed}, "try family/"+decomposed)
	c.requireText(cliutil.ExitSuccess, []string{"rm", "-r", "family/" + composed}, "nothing matched", "another Unicode normalization")
	// A move between two spellings is meant as written.
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "family/"+decomposed, "family/"+composed)
	c.requireKeys(decomposed, "")
	c.requireKeys(composed+"/"+decomposed+"/", decomposed+" new")
}
