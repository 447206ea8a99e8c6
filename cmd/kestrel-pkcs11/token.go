//go:build cgo

package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/miekg/pkcs11"
)

const maxInputBytes = 1 << 20

// A token is a session that has logged in.
type token struct {
	*pkcs11.Ctx
	session pkcs11.SessionHandle
}

func run(s *settings, verb, name string) error {
	module := pkcs11.New(s.Module)
	if module == nil {
		return fmt.Errorf("%s cannot be loaded as a PKCS #11 module", s.Module)
	}
	defer module.Destroy()
	if err := module.Initialize(); err != nil {
		return fmt.Errorf("starting %s: %w", s.Module, err)
	}
	defer func() { _ = module.Finalize() }() // it ends the session, and the answer is out by then
	t, err := logIn(module, s, verb == "generate" || verb == "import")
	if err != nil {
		return err
	}
	k := key{t, s.Prefix + "-" + name, algorithms[name]}
	var input, output []byte
	if verb == "import" || verb == "sign" {
		input, err = io.ReadAll(io.LimitReader(os.Stdin, maxInputBytes+1))
		if err != nil {
			return err
		} else if len(input) > maxInputBytes {
			return errors.New("the input is over 1 MiB")
		}
	}
	switch verb {
	case "generate":
		err = k.generate()
	case "import":
		err = k.load(input)
	case "public":
		output, err = k.public()
	case "sign":
		output, err = k.sign(input)
	}
	if err != nil {
		return fmt.Errorf("the key %s of token %s: %w", k.label, s.Token, err)
	}
	_, err = os.Stdout.Write(output)
	return err
}

// logIn gives the PIN only to the one token that has the label.
func logIn(module *pkcs11.Ctx, s *settings, writes bool) (token, error) {
	slots, err := module.GetSlotList(true)
	if err != nil {
		return token{}, err
	}
	var labelled []uint
	for _, slot := range slots {
		if info, err := module.GetTokenInfo(slot); err == nil && info.Label == s.Token {
			labelled = append(labelled, slot)
		}
	}
	if len(labelled) != 1 {
		return token{}, fmt.Errorf("%d tokens have the label %q, and one must", len(labelled), s.Token)
	}
	flags := uint(pkcs11.CKF_SERIAL_SESSION)
	if writes {
		flags |= pkcs11.CKF_RW_SESSION
	}
	session, err := module.OpenSession(labelled[0], flags)
	if err == nil {
		err = module.Login(session, pkcs11.CKU_USER, s.pin)
	}
	if err != nil {
		return token{}, fmt.Errorf("logging in to token %s with %s: %w", s.Token, s.PINFile, err)
	}
	return token{module, session}, nil
}
