package server

import (
	"crypto/x509"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const shutOutsFile = "shut-outs"

// savedOrders is where a node keeps its operators' orders to shut keys out.
type savedOrders struct {
	mu     sync.Mutex
	folder *disk.Folder // nil if it keeps none
}

type savedOrder struct {
	key         ledger.Key
	until       uint64 // in Unix milliseconds
	certificate []byte // the operator's, with which a gateway-only node asks whether that is revoked
}

func (o *savedOrder) Code(c *ledger.Codec) {
	o.key.Code(c)
	ledger.Uint64(c, &o.until)
	c.Bytes(&o.certificate)
}

// obeyOrder shuts a key out, for the operator that has the certificate.
func (s *rights) obeyOrder(certificate *x509.Certificate, key ledger.Key, lasts time.Duration) error {
	operator, err := enrol.IdentityOf(certificate)
	if err != nil {
		return err
	}
	review := call{caller: operator, sender: operator, certificate: certificate}
	review.caller.Hospital = "" // it takes two hospitals to revoke an operator, so its own acceptor is not believed alone
	s.orderCalls.Store(operator.Key, &review)
	return s.shutOuts.Order(key, operator.Key, operator.Hospital, lasts, s.deposed)
}

func (s *rights) saveOrders() error {
	saved := &s.savedOrders
	if saved.folder == nil {
		return nil
	}
	saved.mu.Lock()
	defer saved.mu.Unlock()
	var orders []*savedOrder
	s.shutOuts.Each(func(key, operator ledger.Key, until time.Time) {
		c, _ := s.orderCalls.Load(operator)
		orders = append(orders, &savedOrder{key, uint64(max(0, until.UnixMilli())), c.(*call).certificate.Raw})
	})
	if err := disk.ReplaceItems(*saved.folder, shutOutsFile, orders...); err != nil {
		return fmt.Errorf("the order holds only until %s restarts, since it could not be saved: %w", s.credentials.Name, err)
	}
	return nil
}

// loadOrders obeys what was saved, for the time that is left. No failure stops the node.
func (s *rights) loadOrders(folder *disk.Folder) {
	s.savedOrders.folder = folder
	if folder == nil {
		return
	}
	orders, whole, err := disk.ReadItems[savedOrder](*folder, shutOutsFile)
	if err != nil || !whole && len(orders) > 0 {
		s.logger.Warn("damage found on the disk", "what", shutOutsFile, "err", err)
	}
	for _, o := range orders {
		certificate, err := x509.ParseCertificate(o.certificate)
		if err == nil {
			err = s.obeyOrder(certificate, o.key, time.Until(time.UnixMilli(int64(o.until)))) //nolint:gosec // this node wrote it
		}
		if err != nil {
			s.logger.Warn("a saved order to shut a key out is not obeyed", "key", o.key, "err", err)
		}
	}
}
