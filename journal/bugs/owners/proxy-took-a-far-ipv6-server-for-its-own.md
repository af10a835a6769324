# The proxy took a far IPv6 web server for its own

**Found by** reading, and shown with two namespaces. With `net.ipv6.ip_nonlocal_bind`, visitors got 502 after 10 s.

**Cause.** The proxy took a UDP connect from an address to itself as proof that the machine has it. Linux checks that source only for IPv4. So calls left from the dummy address, to which no answer can return.

**Fixed.** For IPv6 the kernel chooses the source, and the address is the machine's if it chooses that very one. `--from` is checked in the same way.
The list of interfaces was not used: it needs netlink, which the unit forbids, and the question is asked at every dial.

**Test.** `TestARoutedIPv6AddressIsAnothers`.
