package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
)

// The examples need a cluster: set HOLDFAST_GATEWAY and HOLDFAST_TOKEN, and run "go test -v -run TestExamples -examples".
func connectArchive() *client.Client {
	archive, err := client.New(client.Options{
		Gateways: strings.Split(os.Getenv("HOLDFAST_GATEWAY"), ","),
		Token:    os.Getenv("HOLDFAST_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	return archive
}

// Store content, and read it back by its hash.
func Example() {
	ctx, archive := context.Background(), connectArchive()
	defer archive.Close()
	stored, err := archive.PutBytes(ctx, []byte("Minutes of the 1962 meeting\n"))
	if err != nil {
		log.Fatal(err)
	}
	if _, err := archive.Get(ctx, stored.SHA256, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func ExampleClient_PutObject() {
	ctx, archive := context.Background(), connectArchive()
	defer archive.Close()
	if err := archive.CreateBucket(ctx, "examples"); err != nil {
		log.Fatal(err)
	}
	name := client.Name{Bucket: "examples", Key: "letters/1962.txt"}
	for _, text := range []string{"Dear Ada\n", "Dear Grace\n"} {
		_, err := archive.PutObject(ctx, name, strings.NewReader(text), int64(len(text)), client.PutOptions{ContentType: "text/plain"})
		if errors.Is(err, client.ErrConflict) {
			fmt.Println(name, "has other content; set Overwrite to replace it")
		} else if err != nil {
			log.Fatal(err)
		}
	}
	if _, err := archive.GetObject(ctx, name, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func ExampleClient_ListObjects() {
	ctx, archive := context.Background(), connectArchive()
	defer archive.Close()
	for object, err := range archive.ListObjects(ctx, client.Name{Bucket: "examples", Key: "letters/"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(object.Key, object.Size, object.ContentType)
	}
}

func ExampleClient_CreateLink() {
	ctx, archive := context.Background(), connectArchive()
	defer archive.Close()
	link, err := archive.CreateLink(ctx, client.Name{Bucket: "examples", Key: "letters/1962.txt"}, client.LinkOptions{Lifetime: time.Hour})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(link.URL)
}
