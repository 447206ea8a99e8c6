# The Python client never used a new node at a revoked one's address

**How it showed.** Once both of a hospital's nodes had been swapped in place, a running client could not append, though a new client could.

**Cause.** It remembered the name and hospital in the certificate that an address last showed, and never dialled the address of a barred name again.
Nor would it append at an address that had been another hospital's.

**Fix.** When a list of members has such an address, the client forgets what it knew of it. The certificate is judged anew before anything is sent, so a false list gains nothing.

**Test.** `test_a_new_node_is_used_at_the_address_of_one_that_is_not`. **Cost.** A false list costs a handshake for each discovery.
