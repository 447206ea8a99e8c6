package await

import "sync"

// A Mutex may be held across a sleep or a call on the network. Its zero value is unlocked.
// A goroutine that waits for a sync.Mutex stops the virtual clock of testing/synctest, so a holder that sleeps never wakes.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until no one holds the mutex.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock lets the next goroutine go on. The caller holds the mutex.
func (m *Mutex) Unlock() { <-m.held }
