package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

func TestTheRunbooksPolicyTakesTheIndexAndAnOverwriteHidesNoRow(t *testing.T) {
	slowtest.Mark(t)
	store := startMinIO(t)
	store.applyPolicy(nodePolicy(t))
	t.Setenv("AWS_ACCESS_KEY_ID", nodeKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", nodeSecret)
	ctx, key := deadline(t), pack.HashKey("patient")
	a, err := archive.Open(store.address("versioned"), ledger.Hash{1})
	check(t, err)
	s, part, want, object := ledgertest.IndexPart()
	p := archive.IndexPart{Stretch: s, Part: part}
	check(t, a.PutIndexPart(ctx, p, object))
	isFound := func() {
		t.Helper()
		proof, err := archive.Shelf{Stores: archive.Only(a)}.Proof(ctx, s, stretch.Bucket(key[:]))
		check(t, err)
		if rows, err := s.Find(key, proof); err != nil || !slices.Equal(rows, want) {
			t.Fatalf("the rows are %v (%v), want %v", rows, err, want)
		}
		var roots []ledger.Hash
		for listed, err := range a.IndexParts(ctx) {
			check(t, err)
			roots = append(roots, listed.Root)
		}
		if !slices.Equal(roots, []ledger.Hash{s.Root}) {
			t.Fatalf("the store lists %v", roots)
		}
	}
	isFound()
	for listed := range store.admin.ListObjectsIter(ctx, "versioned", minio.ListObjectsOptions{Recursive: true}) {
		check(t, listed.Err)
		_, err := store.client(t, nodeKey, nodeSecret).PutObject(ctx, "versioned", listed.Key, strings.NewReader("junk"), 4, minio.PutObjectOptions{})
		check(t, err)
	}
	isFound()
}
