package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/wirrin-logistics/holdfast/sdk"
)

// openExampleClient opens the identity file that `holdfast enroll` has written.
func openExampleClient() *sdk.Client {
	client, err := sdk.Open(context.Background(), "scanner.pem")
	if err != nil {
		log.Fatal(err)
	}
	return client
}

// An HTTP client reaches each service under its name.
func Example() {
	client := openExampleClient()
	defer client.Close()

	dialService := func(ctx context.Context, _, address string) (net.Conn, error) {
		service, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		return client.Dial(ctx, service)
	}
	httpClient := &http.Client{Transport: &http.Transport{DialContext: dialService}, Timeout: 10 * time.Second}
	response, err := httpClient.Get("http://wms/orders")
	if err != nil {
		log.Print(err)
		return
	}
	defer response.Body.Close()
	fmt.Println(response.Status)
}

// A device enrolls once, with a token from `holdfast enrollment create --key`.
func ExampleEnroll() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	err := sdk.Enroll(ctx, os.Getenv("ENROLLMENT_TOKEN"), "scanner.pem", "scanner-17")
	if errors.Is(err, sdk.ErrNoQuorum) {
		log.Print("enrollment needs quorum: repeat the same call later")
	} else if err != nil {
		log.Print(err)
	}
}

// A program that exits after an upload calls Shutdown, because Write and Close only queue the data.
func ExampleClient_Shutdown() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	conn, err := client.Dial(ctx, "printer")
	if err != nil {
		log.Print(err)
		return
	}
	if _, err := io.Copy(conn, os.Stdin); err != nil {
		// Close would let the printer take the partial job for a complete one.
		_ = conn.Abort()
		log.Print(err)
		return
	}
	conn.Close()
	switch err := client.Shutdown(ctx); {
	case errors.Is(err, sdk.ErrOutcomeUnknown):
		log.Printf("the job may have arrived: %v", err)
	case err != nil:
		log.Printf("the job has not arrived in full: %v", err)
	}
}

// Each Write sends one datagram, and each Read returns one. A lost datagram is not retransmitted.
func ExampleClient_DialPacket() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	flow, err := client.DialPacket(ctx, "scale")
	if err != nil {
		log.Print(err)
		return
	}
	defer flow.Close()
	fmt.Fprint(flow, "weight?")
	_ = flow.SetReadDeadline(time.Now().Add(time.Second))
	reply := make([]byte, 1500)
	size, err := flow.Read(reply)
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Printf("%s\n", reply[:size])
}

// The channel delivers the permitted services at once, and again after each change.
func ExampleClient_WatchServices() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	defer cancel()

	for view := range client.WatchServices(ctx) {
		for _, service := range view.Services {
			fmt.Println(view.Index, service.Name, service.Addresses)
		}
	}
}

// A request that must not be repeated reaches at most one host.
func ExampleClient_DialEarly() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	conn, err := client.DialEarly(ctx, "wms", []byte("ship order 17\n"))
	switch {
	case errors.Is(err, sdk.ErrOutcomeUnknown):
		log.Printf("order 17 may have shipped: %v", err)
	case err != nil:
		log.Printf("order 17 has not shipped: %v", err)
	default:
		defer conn.Close()
		_, _ = io.Copy(os.Stdout, conn)
	}
}

// A request that may be repeated goes to another host if the first is silent.
func ExampleClient_DialIdempotent() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	conn, err := client.DialIdempotent(ctx, "wms", []byte("show order 17\n"))
	if err != nil {
		log.Print(err)
		return
	}
	defer conn.Close()
	_, _ = io.Copy(os.Stdout, conn)
}

// A host learns the verified name of each client from its address.
func ExampleClient_Listen() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	listener, err := client.Listen(ctx, "printer")
	if err != nil {
		log.Print(err)
		return
	}
	greet := func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintln(writer, "hello,", request.RemoteAddr)
	}
	server := &http.Server{Handler: http.HandlerFunc(greet), ReadHeaderTimeout: 10 * time.Second}
	log.Print(server.Serve(listener))
}

// Each scanner hosts the addressable service "console", and the helpdesk reaches one of them.
func ExampleClient_DialHost() {
	client := openExampleClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	conn, err := client.DialHost(ctx, "console", "scanner-17")
	switch {
	case errors.Is(err, sdk.ErrNoTerminator):
		log.Print("scanner-17 is offline")
	case err != nil:
		log.Print(err)
	default:
		defer conn.Close()
		fmt.Fprintln(conn, "status")
		_, _ = io.Copy(os.Stdout, conn)
	}
}
