package wire

import (
	"os"
	"regexp"
	"testing"
)

func TestMethodIDsAreUnique(t *testing.T) {
	source, err := os.ReadFile("methods.go")
	if err != nil {
		t.Fatal(err)
	}
	namesByID := map[string]string{}
	for _, match := range regexp.MustCompile(`ID: (\d+), Name: "(\w+)"`).FindAllStringSubmatch(string(source), -1) {
		id, name := match[1], match[2]
		if other, isUsed := namesByID[id]; isUsed {
			t.Errorf("methods %s and %s both have ID %s", other, name, id)
		}
		namesByID[id] = name
	}
	if len(namesByID) == 0 {
		t.Error("methods.go declares no method")
	}
}
