package client

import (
	"context"

	"example.com/kestrel/internal/api"
)

// AnnounceCertificate tells the nodes of a key's latest certificate, in DER. Within seconds each refuses any older certificate
// of that key that gives a right which this one lacks. It needs an operator's credentials, and may be repeated.
func (c *Client) AnnounceCertificate(ctx context.Context, certificate []byte) error {
	return c.operator.announceCertificate(ctx, certificate)
}

func (c *operator) announceCertificate(ctx context.Context, certificate []byte) error {
	if err := c.mayOperate(); err != nil {
		return err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	return pick(ctx, c.nodes, c.governs, func(ctx context.Context, n *node) (*api.ExchangeCertificatesResponse, error) {
		res, err := n.link().access().ExchangeCertificates(ctx, &api.ExchangeCertificatesRequest{Certificates: [][]byte{certificate}})
		return res, callError(err)
	}).err
}
