// Command echo hosts an echo service on a Holdfast network, or sends it a message.
//
//	echo host IDENTITY_FILE SERVICE
//	echo send IDENTITY_FILE SERVICE MESSAGE
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(arguments []string) error {
	isHost := len(arguments) == 3 && arguments[0] == "host"
	if !isHost && (len(arguments) != 4 || arguments[0] != "send") {
		return errors.New("usage: echo host IDENTITY_FILE SERVICE | echo send IDENTITY_FILE SERVICE MESSAGE")
	}
	// The SDK retries transient errors until the context ends.
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	client, err := sdk.Open(ctx, arguments[1])
	if err != nil {
		return err
	}
	defer client.Close()
	if isHost {
		return hostService(ctx, client, arguments[2])
	}
	return sendMessage(ctx, client, arguments[2], arguments[3])
}

func hostService(ctx context.Context, client *sdk.Client, service string) error {
	listener, err := client.Listen(ctx, service)
	if err != nil {
		return err
	}
	log.Printf("hosting %s through %v", service, listener.Routers())
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			byteCount, err := io.Copy(conn, conn)
			log.Printf("client=%q byte_count=%d error=%v", conn.RemoteAddr(), byteCount, err)
		}()
	}
}

func sendMessage(ctx context.Context, client *sdk.Client, service, message string) error {
	conn, err := client.DialEarly(ctx, service, []byte(message))
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.CloseWrite(); err != nil {
		return err
	}
	reply, err := io.ReadAll(conn)
	if err != nil {
		return err
	}
	fmt.Printf("%s (through %s)\n", reply, conn.Route().Ingress)
	return nil
}
