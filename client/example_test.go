package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// Append an order, check its receipt as an outsider would, and read it back.
// To try this, run `kestrel dev up --dir D` and set KESTREL_PROFILE to D/profile.toml.
func Example() {
	ctx := context.Background()
	profile, err := client.LoadProfile(os.Getenv("KESTREL_PROFILE"))
	if err != nil {
		log.Panic(err)
	}
	c, err := client.Dial(ctx, profile, client.Options{Timeout: time.Minute})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	writer, err := c.NewWriter(ctx)
	if err != nil {
		log.Panic(err)
	}
	receipt, err := writer.Append(ctx, "patient-17", []byte("order amoxicillin 500 mg"))
	if err != nil {
		log.Panic(err)
	}
	outsider := ledger.NewLineage(profile.Genesis)
	fmt.Println("the receipt is valid:", outsider.CheckReceipt(c.WithLineage(receipt)) == nil)

	for entry, err := range c.Read(ctx, client.Query{From: receipt.Position, Limit: 1}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s: %s\n", entry.Key, entry.Payload)
	}
	// Output:
	// the receipt is valid: true
	// patient-17: order amoxicillin 500 mg
}

// Send does not wait, so many entries share each round trip.
func ExampleWriter_Send() {
	ctx, c := context.Background(), dial()
	defer c.Close()
	writer := must(c.NewWriter(ctx))

	acknowledged := 0
	for i := range 1000 {
		err := writer.Send(ctx, "", fmt.Append(nil, "dispense ", i), func(_ *ledger.Receipt, err error) {
			if err == nil {
				acknowledged++
			}
		})
		if err != nil {
			break // Flush says why
		}
	}
	err := writer.Flush(ctx)
	fmt.Println(acknowledged, err)
	// Output: 1000 <nil>
}

// A system that crashed before it saw a receipt sends the same entry again.
func ExampleClient_ResumeWriter() {
	ctx, c := context.Background(), dial()
	defer c.Close()
	writer := must(c.NewWriter(ctx))
	id := writer.ID() // saved with the order, before it is sent
	first := must(writer.Append(ctx, "", []byte("cancel order 17")))

	writer = must(c.ResumeWriter(id, 1))
	again := must(writer.Append(ctx, "", []byte("cancel order 17")))
	fmt.Println("the same position:", again.Position == first.Position)
	// Output: the same position: true
}

// A bookmark ties a writer's next entry to the very entries that came before it.
func ExampleClient_ResumeWriterAt() {
	ctx, c := context.Background(), dial()
	defer c.Close()
	writer := must(c.NewWriter(ctx))
	receipt := must(writer.Append(ctx, "", []byte("order 18: insulin")))
	saved := client.Bookmark{}.After(&receipt.Entry)

	writer = must(c.ResumeWriterAt(writer.ID(), saved))
	receipt = must(writer.Append(ctx, "", []byte("dispense the last order")))
	fmt.Println(saved.After(&receipt.Entry) == must(c.LastSequence(ctx, writer.ID())))
	// Output: true
}

// A fresh read holds all that anyone had acknowledged. With Follow it goes on from there.
func ExampleClient_Read() {
	ctx, ward, pharmacy := context.Background(), dial(), dial()
	defer ward.Close()
	defer pharmacy.Close()
	writer := must(ward.NewWriter(ctx))
	must(writer.Append(ctx, "", []byte("order insulin")))

	for entry, err := range pharmacy.Read(ctx, client.Query{Last: 1, Fresh: true, Follow: true}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s\n", entry.Payload)
		if entry.Sequence == 2 {
			break
		}
		must(writer.Append(ctx, "", []byte("cancel insulin")))
	}
	// Output:
	// order insulin
	// cancel insulin
}

func ExampleClient_Replace() {
	ctx, c := context.Background(), dial()
	defer c.Close()
	before := must(c.Status(ctx))
	must(c.Replace(ctx, []client.Swap{{Old: "n1", New: "n4"}}, nil))
	after := must(c.Status(ctx))
	fmt.Println(before.Acceptors, "became", after.Acceptors)
	// Output: [n1 n2 n3] became [n2 n3 n4]
}

func dial() *client.Client {
	profile := must(client.LoadProfile(os.Getenv("KESTREL_PROFILE")))
	return must(client.Dial(context.Background(), profile, client.Options{Timeout: time.Minute}))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}
