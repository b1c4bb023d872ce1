# A heavy client got the reads of others behind its proxy refused

**Found by** a model reader of the overload rules.

**Cause.** The gateway compared its clients' demand by their connections' addresses.

**Fix.** If a connection comes from a private address, the client is the last entry of `X-Forwarded-For`, which the shipped nginx configuration now sets.
The first version copied the request, which hid its trailers from the check of digests, as a model tester found.

**Test.** `TestLightClientOfAProxyIsNotRefusedForAHeavyOne`.

**Cost.** A client on the private network can pass for many, which gains it only priority. A proxy that sets no such header, or has a public address, gives the gateway no trusted way to tell its clients apart.
